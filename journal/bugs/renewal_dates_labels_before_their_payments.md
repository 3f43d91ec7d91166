# A renewal dated labels before their payments

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The feed of labels caught up first, and the swap passed.

**Cause.** A record without a time gets one from the graph that takes it, and the proof did not cover that.

**Fix.** The catalog sums a digest of the times that it gives to such writes, where another writer decided them. An heir needs the same sum. See [whole-exports.md](../whole-exports.md).

**Test.** `regressions/test_proofs.py`: `test_a_label_is_not_dated_earlier_in_the_heir`.

**Cost.** The swap is refused, and the copy is not put right. Such a writer must usually pause from the export to the swap.
