# A swap lost the feeds that were declared after the export

**Status:** fixed

**Found by.** A tester.

**How it showed.** After the swap, the new feed was an ordinary writer, and its edges were late.

**Cause.** The proof did not compare the lists of feeds.

**Fix.** From format 14 an heir must have declared all of the graph's feeds. Counting `set_feeds` as a write without a bookmark was rejected, since consumers call it whenever they start.

**Test.** `regressions/test_proofs.py`: `test_a_swap_needs_the_feeds_that_were_declared_after_the_export`.

**Cost.** None.
