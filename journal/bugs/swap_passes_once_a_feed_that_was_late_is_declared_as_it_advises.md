# A swap passed once a feed that was late was declared in the copy

**Status:** fixed, unless the old graph's feeds are declared anew

**Found by.** A tester.

**How it showed.** Feeds were declared in the old graph after its export, against the manual's advice. One writer was late in the copy. The swap said to declare the feeds there too, and then passed. A read as of an earlier time had 52 edges in place of 102.

**Cause.** A copy [noted only the lateness of its declared feeds](swap_accepts_a_copy_whose_feed_was_late.md).

**Fix.** A note for every named writer would grow without bound, since such names come and go. So a copy has one note for all writers that are no feeds, and that another has made late. Each feed that is declared keeps that note as it was then, and the clock. A swap is refused if the copy's feed has a note from after the clock at which the old graph declared it. Earlier lateness is excused, since nothing prevented it in the old graph either. So is what the copy inherited from the old graph. The first version excused all that it had inherited, and a tester passed a copy of a late copy that way.

**What remains.** A feed that is taken off the old graph's list and declared again forgets how far it had come, and when it was first declared. Earlier lateness in the copy is then excused. `test_declaring_the_feeds_anew_in_the_original_excuses_nothing` is an expected failure.

**Test.** `regressions/test_unfaithful_copies.py`: `test_a_feed_that_is_declared_after_the_export_must_not_be_late_either`, and the two tests after it.

**Cost.** One more bookmark, and a field of each feed, at format level 3. If feeds are declared much later in the copy than in the original, another writer's lateness in between also refuses the swap.
