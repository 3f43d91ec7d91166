# Ranks dealt their seeds by different states of the graph

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** Nodes that were written between two ranks' starts gave them unequal steps, and lost a third of the seeds.

**Cause.** Each rank listed the nodes, and asked for their partitions, at its own moment.

**Fix.** Ranks that compare their loaders publish a digest of those answers, and if they differ all ask again at one epoch. Ranks that are given `rank=` cannot
compare. They refuse a live graph when the answers could differ: all nodes, once writes have created some, or `locality` with a seed that does not exist.

**Test.** `python/tests/regressions/test_shares.py`: `test_ranks_deal_by_one_epoch_of_the_graph` and
`test_ranks_that_cannot_compare_refuse_a_deal_that_may_change`. Without the fix seeds are missing, or nothing is refused.

**Cost.** With `rank=`, those two cases now need `input_nodes` or a snapshot that the ranks share.

**Review.** An independent review read the change and ran its test again, and found nothing. It wrote no variant of its own.
