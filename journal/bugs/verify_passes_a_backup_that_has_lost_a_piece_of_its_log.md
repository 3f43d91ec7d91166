# `--verify` passed a backup that had lost a piece of its log

**Status:** fixed

**Found by.** A tester.

**How it showed.** The store lost a piece from the time of the first base. `--verify` passed, and a restore left out every later write without a word.

**Cause.** A gap was taken for the follower's own if the first piece beyond it said that it had no base. All pieces from before the first base say so.

**Fix.** Every piece beyond the gap is asked. A base also records how far the log had come when it was stored, which shows such a loss even if no piece followed.

**Test.** `regressions/test_backup_status.py`: `test_a_piece_from_during_the_base_is_missed`.

**Cost.** A field in each base, which earlier releases ignore.
