# A feed that was idle at the export holds back the clock of a copy in another cluster

**Status:** fixed for a renewal within one cluster

**Found by.** A tester.

**How it showed.** For a whole `idle_after`, records that were late or superseded in the original were not so in the copy.

**Cause.** Every feed of a copy begins as active.

**Fix.** Keeping the idleness that the export records was built and undone, since it brings back [a worse bug](bug-renewal_makes_a_declared_feed_late_that_was_idle_at_the_export.md): a feed that has woken during the import is made late, and can lose rows.

A second attempt made a feed idle at the copy's first write if it was still idle in the parent. A tester had it wake just afterwards, and the copy lost one of its rows.

From format 14 on, the copy's feeds all begin active, as before. But at each write the catalog looks at the copy's parent. A feed that is idle there, with the same bookmark and time in both, lets the copy's clock go as far as the parent's. Whatever that feed writes next is known no sooner in the parent, so the copy makes nothing later than the original does.

A copy in another cluster has nobody to ask, and an export cannot tell a feed that sleeps on from one that has woken. It waits one `idle_after`, which makes nothing late. So does a copy that gets its records before its parent.

**Test.** `regressions/test_proofs.py`: `test_a_feed_that_was_idle_holds_nothing_back_in_the_copy`, `test_a_copy_waits_for_a_feed_that_its_parent_has_not_left_behind` and `test_a_copy_waits_for_a_feed_that_may_yet_wake_in_its_parent`. `test_a_feed_that_was_idle_holds_nothing_back_in_another_cluster` is an expected failure.

**Cost.** While both graphs exist and the copy is behind, each entry with a write to it looks at all its feeds. That was not measured.
