# A swap believed a greater count of records

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The second feed began three records late, and they were lost.

**Cause.** Digests were compared only at equal counts.

**Fix.** The ingest into a copy notes when it has passed its parent's count with the same digest (`ingest/passing.rs`). See [whole-exports.md](../whole-exports.md).

**Test.** `regressions/test_proofs.py`: `test_a_greater_count_is_proof_only_with_the_same_records`.

**Cost.** While the parent exists, an ingest reads two bookmarks twice a second, and keeps up to 64 MB of digests. This refusal takes ten seconds.
