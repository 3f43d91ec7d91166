# A swap took the clock back

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Expired edges returned.

**Cause.** The proof did not cover `shoal clock --move-to`.

**Fix.** An heir's clock must be no earlier.

**Test.** `regressions/test_proofs.py`: `test_a_swap_does_not_take_the_clock_back`.

**Cost.** None.
