# An export printed a command with unquoted paths

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A space in `--out` broke it.

**Cause.** The paths were printed as they were.

**Fix.** They are quoted for the shell.

**Test.** `regressions/test_whole_copies.py`: every test, whose folder has a quote, a space and a dollar sign.

**Cost.** None.
