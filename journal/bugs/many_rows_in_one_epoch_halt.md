# Three large writes to one node halted a partition

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** Three sequences of 5.6 million rows each, all for one node, were committed in one epoch and acknowledged. Every replica of the partition then halted for good.

**Cause.** A replica can number 2^24 - 2 rows of one node in an epoch. One write stays under that, but nothing limited how many writes share an epoch.

**Fix.** The gateway tells the catalog's leader how many rows a write has, and the leader closes an entry once it has 2^22. The number follows the proposal on the wire and is not in the log,
so no format changes. A compile-time assertion ties the limit to the largest write and to what a replica can number.

**Test.** `crates/server/src/catalog/committer.rs::writes_from_other_servers_never_give_an_epoch_more_rows_than_it_can_number`. Without the limit, all seven writes share one epoch.

**Cost.** None. While the leader or the gateways still run an earlier release, the rows are not counted.

**Review.** An independent review read both paths by which a commit reaches the leader, and found that each carries its count of rows. On real servers the three writes got three epochs, and no replica halted. It tried no variant.
