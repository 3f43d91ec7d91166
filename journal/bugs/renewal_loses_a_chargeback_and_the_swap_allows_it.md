# A renewal lost a chargeback, and the swap allowed it

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Without feeds, the copy got a chargeback before its payment, and so kept the payment. The swap passed.

**Cause.** The proof compared each bookmark by itself, but a removal does not commute with another writer's edge.

**Fix.** The catalog digests how many edges every other writer had given before each removal (`catalog/src/removal_order.rs`). Counting the pairs of an edge before a removal is simpler, but gives `p r r p` and `r p p r` the same number. Digesting what each removal took would be exact, but only the replicas know that, and not at the point where the other graph stopped.

**Test.** `regressions/test_removals_in_copies.py`: `test_a_swap_needs_each_removal_after_the_same_edges`.

**Cost.** A swap is also refused if the removals changed places with edges that they do not concern. So without feeds, the writer of removals pauses during a renewal. It needs format level 3, and covers the removals since then. Each commit with edges updates one more bookmark, which was not timed.
