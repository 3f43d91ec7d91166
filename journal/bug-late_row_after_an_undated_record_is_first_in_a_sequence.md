# In a sequence, a late row after a record without a time counts as its node's first

**Status:** open

**Found by.** The seeded test of sequences, at the seeds 1679, 1751, 1877 and 1959.

**How it showed.** A login without a time created an account at the clock, and a late row of another group followed. One by one the row was seen from the next row step, and in a sequence at once.
Neither shows it before it was known.

**Cause.** `RowsPart::date` lets such a row be the first if its time is before the graph's latest. It compares the row's own time, and not the later of that and the clock.

**What is left.** `Part::date` must be given the clock.

**Test.** `python/tests/known_bugs/3-times-and-feeds`, as an expected failure.
