# A feed that was idle at the export holds back the copy's clock

**Status:** open

**Found by.** A tester.

**How it showed.** For a whole `idle_after`, records that were late or superseded in the original were not so in the copy.

**Cause.** Every feed of a copy begins as active.

**Fix.** None. Three were built and undone.

| attempt | why it was undone |
| --- | --- |
| Keep the idleness that the export records. | It brings back [a worse bug](renewal_makes_a_declared_feed_late_that_was_idle_at_the_export.md): a feed that has woken during the import is made late, and can lose rows. |
| At the copy's first write, make a feed idle if it is still so in the parent, with the same bookmark. | A tester had the feed wake just afterwards. The copy superseded one of its rows, and the swap passed. |
| At each write, let such a feed pass the copy's clock only as far as the parent's. | It passed the scripts of both testers, and none of our tests showed a fault. But nobody else had reviewed it, and the first two had each lost rows, which waiting never does. It also helps neither a copy in another cluster nor one that gets its records first. |

**Test.** `regressions/test_proofs.py`: `test_a_feed_that_was_idle_holds_nothing_back_in_the_copy` is an expected failure. `test_a_copy_waits_for_a_feed_that_may_yet_wake_in_its_parent` guards against the second attempt's fault.

**Cost.** None.
