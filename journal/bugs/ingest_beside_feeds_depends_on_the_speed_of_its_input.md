# Beside feeds, an ingest's graph depended on the speed of its input

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Payments of the times 100 and 50 arrived together while a feed held the clock at 0. The second was stored as known at 100.

**Cause.** The ingest raised each record's `known_at` to the latest time before it, as if that had moved the clock.

**Fix.** Once a graph has had feeds, a record that is out of order begins a new write, and the cluster dates it.

**Test.** `regressions/test_dating.py::test_an_ingest_beside_feeds_makes_none_of_its_records_late`.

**Cost.** On such a graph, unsorted standard input takes a write for each record that is out of order.
