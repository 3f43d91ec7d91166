# A sequence dated its records without times too early

**Status:** fixed

**Found by.** An independent review.

**How it showed.** After a record of day 100, a label and a new device dated from day 10 in a sequence, and from day 100 one by one.

**Cause.** They got the clock before the whole write.

**Fix.** The gateway gives each the latest time of the records before it, and the commit raises that to the graph's latest (`server/src/gateway/times.rs`).

**Test.** `regressions/test_dating.py::test_a_sequence_dates_each_record_after_those_before_it`, and the second seeded test of `test_equivalent_writes.py`.

**Cost.** A byte for each row in a part.
