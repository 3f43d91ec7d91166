# A frame that was sent again after its group changed was refused

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The same call with the same key was told to use a new key, which doubles its edges.

**Cause.** The key's digest is of the encoded rows, whose columns were now in another order.

**Fix.** On that refusal, the write is encoded for each group that its own have replaced. The key is taken, so none of those can commit anything.

**Test.** `regressions/test_changing_schema.py`.

**Cost.** None.
