# A swap passes once a feed that was late is declared in the copy

**Status:** open

**Found by.** A tester.

**How it showed.** Feeds were declared in the old graph after its export, against the manual's advice. One writer was late in the copy. The swap said to declare the feeds there too, and then passed. A read as of an earlier time had 52 edges in place of 102.

**Cause.** A copy [notes only the lateness of its declared feeds](swap_accepts_a_copy_whose_feed_was_late.md).

**Fix.** None was built. A note for every named writer would grow without bound, since such names come and go. Left to try: one note of whether any writer that is no feed has been late, and a refusal if the old graph has a feed that the copy declared after that.

**Test.** `regressions/test_unfaithful_copies.py::test_a_feed_that_is_declared_after_the_export_must_not_be_late_either` is an expected failure.

**Cost.** None.
