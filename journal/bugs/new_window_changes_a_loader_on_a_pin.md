# A new window changed a loader's run on a pin

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The default `time_window` differed between connections, and between two runs on one pin.

**Cause.** It came from the windows that the connection had last read.

**Fix.** It comes from the windows of the snapshot's epoch, or of the newest. A running loader keeps its default, and its state does not record it.

**Test.** `regressions/test_changing_schema.py`.

**Cost.** None.
