# A write without edges dropped its time in silence

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** With the clock at 10, `graph.write(ids=, x=, time=50)` was acknowledged, and a read as of 20 had the row.

**Cause.** A single time was repeated for each edge, and there were none.

**Fix.** That such rows get the clock's time is itself a promise (T4), and a feed may send a write that happens to have no edge. So neither using the time nor refusing it
would be right. What was broken is that no time changes silently, and the call now warns, and names `row_time`.

**Test.** `python/tests/regressions/test_input_values.py::test_a_write_without_edges_does_not_drop_its_time_in_silence`.

**Cost.** None.

**Review.** Not yet reviewed.
