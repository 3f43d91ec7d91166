# An erasure while a server was down stopped the follower

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A follower that was twenty seconds late repeated "it lacks a write to partition N" for as long as the server was away, and took no new base.

**Cause.** With a server away, the parts from before an erasure were deleted unless the graph's newest backup lacked them. The hidden graph of the strings has no newest backup. The catalog still had the records, so the follower saw no gap.

**Fix.** Each graph's state says after which epoch any running backup needs the log, and the catalog and the servers keep records and parts by one rule. Parts that a majority of the replicas lack are asked for on the other servers, and are then a gap.

**Test.** `regressions/test_backup_status.py`: `test_an_erasure_keeps_the_log_while_a_server_is_down`.

**Cost.** Format level 3. Below it, the follower takes a new base in this case.
