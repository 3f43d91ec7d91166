# A write dropped a time that belonged to no record

**Status:** fixed

**Found by.** A tester.

**How it showed.** `write(remove=..., time=1)` removed every payment of the pair.

**Cause.** One value stands for all records, and was stretched to none.

**Fix.** A time or an id without its `src` or `ids` is refused.

**Test.** `regressions/test_ways_of_removing.py`: `test_a_time_that_belongs_to_no_record_is_refused`.

**Cost.** None.
