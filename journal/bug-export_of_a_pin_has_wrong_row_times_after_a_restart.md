# After restarts, the export of a pin has later row times than the pin had

**Status:** open

**Found by.** A tester.

**How it showed.** The restored graph left out late rows that the original had taken after the pin.

**Cause.** The `row_time` that a later write replaced is kept only in memory. With `--epoch`, the export took any replica's guess, in silence.

**Fix.** In part. The export now asks every replica, so one restart does no harm, and it warns if all have forgotten.
The whole fix saves those times with the nodes. Replicas must write the same bytes, though each has forgotten other times, so the manifest must also say from which epoch they are complete. That has not been built.

**Test.** Its script in `python/tests/known_bugs`, as an expected failure.
