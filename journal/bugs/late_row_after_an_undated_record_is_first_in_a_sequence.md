# In a sequence, a late row after a record without a time counts as its node's first

**Status:** fixed

**Found by.** The seeded test of sequences, at the seeds 1679, 1751, 1877 and 1959.

**How it showed.** A login without a time created an account at the clock, and a late row of another group followed. One by one the row was seen from the next row step, and in a sequence at once.
Neither shows it before it was known.

**Cause.** `RowsPart::date` lets such a row be the first if its time is before the graph's latest. It compares the row's own time, and not the later of that and the clock.

**Fix.** `Part::date` gets the clock, and from format 14 on raises the row to it first.

**Test.** `regressions/test_dating.py`: `test_a_late_row_does_not_become_the_first_of_a_node_that_its_sequence_has_created`.
