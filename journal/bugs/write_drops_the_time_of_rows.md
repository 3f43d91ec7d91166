# A write without edges dropped its time in silence

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** With the clock at 10, `graph.write(ids=, x=, time=50)` was acknowledged, and a read as of 20 had the row.

**Cause.** A single time was repeated for each edge, and there were none.

**Fix.** Such a write is refused, and the error names `row_time`. If it passes empty arrays of edges, as a feed may, it is a legal write whose rows are promised the
clock's time (T4). It is then committed, with a warning.

**Test.** `python/tests/regressions/test_input_values.py::test_a_write_without_edges_does_not_drop_its_time_in_silence`.

**Cost.** None.

**Review.** A tester who had not seen the fix wrote rows with a single time, with 0, with arrays, with `row_time` and with empty edges. Each write was refused, warned
of or accepted as described.
