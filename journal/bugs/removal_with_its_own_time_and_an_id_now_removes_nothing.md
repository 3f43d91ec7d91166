# A removal's own time was taken for its edge's

**Status:** fixed

**Found by.** A tester, in the first form of the fix.

**How it showed.** A chargeback with an id, whose `time` was that of the chargeback, matched nothing once the ingest read that column unasked.

**Cause.** The name does not say whose time it is.

**Fix.** A time that `--time` does not name is refused beside an id, or if it is no earlier than the record's `known_at`. Going by the id alone would take too much where edges share an id. Without an id, an earlier time counts as the edge's, as it does in `graph.write`: nothing can show that it is not.

**Test.** `regressions/test_ways_of_removing.py`: `test_a_time_beside_an_id_is_refused_until_it_is_named`.

**Cost.** A feed of removals that has both stops after the upgrade, until its time is named or left out.
