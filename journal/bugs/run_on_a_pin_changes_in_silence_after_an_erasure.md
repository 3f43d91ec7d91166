# A run on a pin changed in silence after an erasure

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A node without edges was erased. The same run on the same pin then had other seeds and other negatives in most batches, with no error.

**Cause.** A snapshot's list of nodes closed up, and loaders shuffle and draw by position in it. The look-up of negatives, for times or `skip_unknown`, closed up too, and an erased seed lost its community.

**Fix.** An erased node keeps its place, its time of creation and its community. Only a batch that reaches it raises `Erased`, or goes on without it under `allow_erased`. See [listings.md](../listings.md).

**Test.** `regressions/test_loaders_and_erasures.py`: `test_a_run_on_a_pin_deals_its_other_seeds_as_before` and `test_a_run_on_a_pin_draws_its_other_negatives_as_before`.

**Cost.** One more request for each partition that has erased nodes, as a loader is made. It needs format level 3. Until then, a loader that lists the nodes of a snapshot from before an erasure raises `Erased`.
