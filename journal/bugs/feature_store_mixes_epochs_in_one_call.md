# The feature store mixed epochs in one call

**Status:** fixed

**Found by.** An independent review.

**How it showed.** `multi_get_tensor` had half of a write.

**Cause.** PyG made one read of the live graph for each group.

**Fix.** The call reads one snapshot.

**Test.** `regressions/test_changing_schema.py`.

**Cost.** One look-up for each attribute.
