# An erased node never expired from the backup of a quiet graph

**Status:** fixed

**Found by.** An independent review.

**How it showed.** With `--keep` and `--follow`, the row of an erased node stayed for as long as nothing was written.

**Cause.** A base was due only once the log had grown, and only a new base brings expiry.

**Fix.** A base is due after `--base-every` in any case. Expiry on a timer would not have been enough, since the last base may have files from before the purge.

**Test.** `regressions/test_backup_status.py`: `test_an_erased_node_expires_from_a_quiet_graph`.

**Cost.** One small object a week for a quiet graph.
