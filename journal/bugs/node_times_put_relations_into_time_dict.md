# Times on nodes put relations into `time_dict`

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The usual encoding of ages raised `KeyError`.

**Cause.** Every relation had the times that `import_data` had derived from its ends.

**Fix.** If the `HeteroData` dates its nodes, a relation has `time` only if it has one there.

**Test.** `regressions/test_pyg_batches.py`.

**Cost.** None.
