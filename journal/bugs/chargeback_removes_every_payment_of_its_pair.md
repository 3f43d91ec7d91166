# A chargeback removed every payment of its pair

**Status:** fixed

**Found by.** An independent review.

**How it showed.** `shoal ingest --remove` ignored a record's time unless `--time` named it, and its `e_id` on a graph without ids.

**Cause.** A removal that lacks a field takes more, and unknown fields were ignored as they are for new edges.

**Fix.** One module, `cli/src/ingest/removals.rs`, judges the fields for files and lines. It finds the time as other ingests do, and refuses an id or a time that the graph cannot use. A removal with neither is refused if another field has a digit. Refusing every other field would also have stopped records with a reason or an amount.

**Test.** `regressions/test_ways_of_removing.py`: `test_each_way_removes_the_same_edges_or_refuses`, `test_lines_may_differ_in_whether_they_give_a_time`.

**Cost.** Files that have the time are opened twice. One difference between the ways stays: an ingest raises a `known_at` to the edge's time, and `graph.write` spares an edge that is later than its removal.
