# A call from a signal handler panicked

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A handler that wrote while a write was waiting died with "Cannot start a runtime from within a runtime".

**Cause.** Python's handlers ran inside the first call's `block_on`.

**Fix.** The check for interruptions leaves the runtime's context while it runs.

**Test.** `regressions/test_mistaken_changes.py`.

**Cost.** None.
