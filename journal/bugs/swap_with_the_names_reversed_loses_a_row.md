# A swap with the names reversed lost a row

**Status:** fixed

**Found by.** An independent review.

**How it showed.** One order of names was refused, and the other passed.

**Cause.** The command compared rows in the order given, while the catalog put the names in order.

**Fix.** The copy now takes the row, and only the catalog checks a swap.

**Test.** `regressions/test_proofs.py`: `test_an_option_that_changes_anything_takes_the_proof`.

**Cost.** None. A swap no longer reads both graphs.
