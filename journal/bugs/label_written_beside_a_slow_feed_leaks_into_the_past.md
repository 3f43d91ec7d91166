# A label without a time appeared in the batch of its own payment

**Status:** fixed

**Found by.** An independent review.

**How it showed.** One feed had reached day 30 and another day 2. A label for a payment of day 10, written as the documents advise, was dated day 2.

**Cause.** A row without a time got the clock, which the slowest feed holds back.

**Fix.** The catalog logs with each write the latest time that the graph has been given, and `Part::date` gives the row that. It needs format 13.

**Test.** `regressions/test_dating.py::test_a_label_without_a_time_comes_after_every_payment`.

**Cost.** A time and a flag in each write's record of the log.
