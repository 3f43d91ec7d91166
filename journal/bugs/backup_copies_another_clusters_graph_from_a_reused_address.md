# A backup copied another cluster's graph from a reused address

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The first address in `--cluster` had passed to a test cluster. The command backed up that one's graph, and exited with 0.

**Cause.** It took the first answer of any address. So did `shoal restore --from`.

**Fix.** Both keep only the addresses of the cluster whose roster has most of them, as a client does. Once a follower knows the roster, only a majority of that can tell it that its graph is gone.

**Test.** `regressions/test_backup_status.py`: `test_an_address_of_another_cluster_is_passed_over`.

**Cost.** One call for the status at the start, if several addresses are given.
