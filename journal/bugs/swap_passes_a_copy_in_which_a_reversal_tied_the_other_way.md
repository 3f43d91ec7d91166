# A swap passed a copy in which a reversal tied the other way

**Status:** fixed for ties before the old graph's floor

**Found by.** A tester.

**How it showed.** With feeds, a payment's time equalled its reversal's `known_at`. The original had the payment first and removed it. The copy had it second and kept it, and the swap passed.

**Cause.** A tie goes by the order of commits, which the proof digests only without feeds.

**Fix.** Before a swap or a drop, the replicas of both graphs name the nodes that have lost an edge at the very time at which it became known. They then count what each of those has lost since the export. The heir must have lost at least as many edges, and just as many before the old graph's floor. The first version compared the losses before the floor with all losses, so a tester hid a tie behind a later removal, in either direction. It also counted erased edges and nodes, and so refused faithful copies.

| other option (reasoned about) | why not |
| --- | --- |
| A removal takes another feed's edges of its own time | It would end the dependence, but changes the rule: another feed's correction of the same day would be lost. |
| Digest the order of commits, as without feeds | Feeds that catch up are always in another order, so every renewal would be refused. |
| One digest of all ties in each graph | The heir is usually ahead, and with days as times most ties are of the present day. |

**What remains.** At the floor or after it, a copy may lack an edge that the original kept by a tie. A removal that named it was acknowledged in both. There a further removal from the same node in the copy can also hide a lost tie. Two opposite ties of one node cancel out. At most about 32,000 nodes of each graph are compared in a relation.

**Test.** `regressions/test_removals_in_copies.py`: `test_a_swap_is_refused_if_a_tie_between_feeds_went_the_other_way`, and the tests after it. `test_a_swap_is_refused_if_only_the_copy_lost_an_edge_by_a_tie_at_the_clock` is an expected failure.

**Cost.** With feeds and removals, a swap or a drop without `--force` goes through the holes of both graphs, and needs a replica of every partition. A tester's swap with 4 million removed edges took 0.5 s, when it made fewer passes. The comparison has two thirds of the call's time, so very many removed edges, or a server that has just paused, can refuse a swap. A node that has a tie, and a removal that was late in only one graph, can refuse a swap. It needs format level 3.
