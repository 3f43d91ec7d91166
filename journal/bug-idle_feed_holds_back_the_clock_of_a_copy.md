# A feed that was idle at the export holds back the clock of a copy in another cluster

**Status:** fixed for a renewal within one cluster

**Found by.** A tester.

**How it showed.** For a whole `idle_after`, records that were late or superseded in the original were not so in the copy.

**Cause.** Every feed of a copy begins as active.

**Fix.** Keeping the idleness that the export records was built and undone, since it brings back [a worse bug](bug-renewal_makes_a_declared_feed_late_that_was_idle_at_the_export.md): a feed that has woken during the import is made late, and can lose rows.

From format 14 on, the catalog looks at the copy's parent when the copy gets its first write. A feed begins idle if it is idle there, has the same bookmark and time in both, and the parent's clock has moved since the export. Without that last condition, feeds that were all stopped for a renewal would make each other late when they start again.

A copy in another cluster has nobody to ask, and an export cannot tell a feed that sleeps on from one that has woken. It waits one `idle_after`, which makes nothing late. So does a copy whose parent's clock has not moved.

**Test.** `regressions/test_proofs.py`: `test_a_feed_that_was_idle_holds_nothing_back_in_the_copy` and `test_a_copy_waits_for_a_feed_that_its_parent_has_not_left_behind`. `test_a_feed_that_was_idle_holds_nothing_back_in_another_cluster` is an expected failure.

**Cost.** A feed that wakes after the copy's first write is late there until it has caught up, as in the original.
