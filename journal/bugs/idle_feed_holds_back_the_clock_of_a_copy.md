# A feed that was idle at the export holds back the copy's clock

**Status:** fixed for a copy that follows its parent in one cluster, and otherwise impossible

**Found by.** A tester.

**How it showed.** For a whole `idle_after`, records that were late or superseded in the original were not so in the copy.

**Cause.** Every feed of a copy begins as active.

**At first.** Three fixes were built and undone.

| attempt | why it was undone |
| --- | --- |
| Keep the idleness that the export records. | It brings back [a worse bug](renewal_makes_a_declared_feed_late_that_was_idle_at_the_export.md): a feed that has woken during the import is made late, and can lose rows. |
| At the copy's first write, make a feed idle if it is still so in the parent, with the same bookmark. | A tester had the feed wake just afterwards. The copy superseded one of its rows, and the swap passed. |
| At each write, let such a feed pass the copy's clock only as far as the parent's. | It passed the scripts of both testers, and none of our tests showed a fault. But nobody else had reviewed it, and the first two had each lost rows, which waiting never does. It also helps neither a copy in another cluster nor one that gets its records first. |

**Fix.** The third, from format 15 on. At each write to a copy, a feed that is idle in its parent, with the same time and bookmark in both, lets the copy's clock go as far as the parent's.
Whatever that feed writes next is known no sooner in the parent, so the copy makes nothing later than the original does. A review of that attempt changed two things:

- It went as far as the copy's latest write, by any writer. Now that only a feed moves the clock, it goes no further than some feed has come.
- It compared the clocks of a copy that was imported in another unit. Such a copy now waits.

**What cannot be fixed.** A copy in another cluster, or one that is ahead of its parent, has the same inputs whether the feed sleeps on or is about to write a record from just after the clock. The original
stores that record on time in the one case, so passing the feed could lose a row. Waiting only makes records on time that are late in the original.

**Test.** `regressions/test_proofs.py`: `test_a_feed_that_was_idle_holds_nothing_back_in_the_copy`, and the four after it.

**Cost.** While both graphs exist and the copy is behind, each entry with a write to it looks at all its feeds. That was not measured.
