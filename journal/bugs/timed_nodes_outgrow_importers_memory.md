# Nodes with times outgrew the importer's memory

**Status:** fixed

**Found by.** An independent review.

**How it showed.** They took 40 to 48 bytes each, and not 32.

**Cause.** First times, counts of versions and activity were in memory throughout.

**Fix.** Each is in memory only in the step that needs it. Only a hundred million nodes show the difference, so the tests cover the results and not this size.

**Test.** `regressions/test_importer_limits.py`: both tests.

**Cost.** With `--drop-idle`, the input is read once more.
