# A removal's own time was taken for its edge's

**Status:** fixed as far as a record can show it

**Found by.** A tester, in the first form of the fix.

**How it showed.** A chargeback whose `time` was that of the chargeback matched nothing, once the ingest read that column unasked.

**Cause.** The name does not say whose time it is.

**Fix.** Such a time is refused unless it is earlier than the record's `known_at`. An earlier one still counts as the edge's, as it does in `graph.write`, and nothing can show that it is not. So a feed that has the time of the dispute in the edges' column of times must rename or drop it. Ignoring that column beside an id would bring back the bug for ids that several edges share, and refusing it would stop every feed that repeats its payments' fields.

**Test.** `regressions/test_ways_of_removing.py`: `test_an_ingest_ignores_no_field_that_may_name_an_edge`.

**Cost.** None.
