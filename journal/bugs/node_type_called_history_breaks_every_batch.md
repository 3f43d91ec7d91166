# A node type called `history` broke every batch

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Each batch raised a bare `TypeError`.

**Cause.** A `HeteroData`'s attributes and types share their names.

**Fix.** The batch leaves out its own field of that name. A refusal was rejected, since a type cannot be renamed.

**Test.** `regressions/test_pyg_batches.py`.

**Cost.** None.
