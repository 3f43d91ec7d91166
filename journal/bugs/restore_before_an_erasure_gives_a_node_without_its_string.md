# A restore to before an erasure gave a node without its string

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A node was erased while a base was being copied. `--verify` listed the epoch before, whose restore had the node and not its string.

**Cause.** The table of strings is copied after the graph, so its files could have an erasure that the graph's lacked.

**Fix.** A base's epochs begin no sooner than the last erasure that was known once its strings had been copied. The base before it serves the earlier ones. For a base of an earlier release, `--verify` and the restore work that epoch out from the log.

**Test.** `regressions/test_backup_status.py`: `test_every_listed_epoch_has_its_strings` and `test_so_has_that_of_an_earlier_release`.

**Cost.** If the base is the first, the epochs before such an erasure cannot be restored.
