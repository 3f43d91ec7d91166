# A renewal lost the files that a feed had deleted

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The second feed skipped a file, reached a greater count, and the swap passed.

**Cause.** As for [a greater count](swap_believes_a_greater_count.md).

**Fix.** The same.

**Test.** `regressions/test_proofs.py`: `test_a_greater_count_is_proof_only_with_the_same_records`.

**Cost.** The same.
