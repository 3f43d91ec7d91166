# Times were rounded in silence, and a date in a list wrapped around

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** A time in CSV with nanoseconds was stored rounded up to microseconds, so a read as of that very time lacked the edge. In a list of `np.datetime64` that
also held nanoseconds, 9999-12-31 became 1816-03-29.

**Cause.** Times were converted to the graph's unit without a check of what was lost. NumPy gives a list the finest of its units before Shoal sees it.

**Fix.** A file's time that is finer than the graph's needs `--round`, as any other inexact value does. A list whose times do not survive NumPy's conversion is refused.
`graph.write` and lines of JSON still round such a time up, by less than one unit, because they have no such option and an ordinary `datetime.now()` is finer than many
graphs. docs/time.md now says so.

**Test.** `python/tests/regressions/test_input_values.py::test_a_time_that_is_finer_than_the_graphs_needs_round` and
`test_no_date_wraps_around_in_a_list_of_several_units`.

**Cost.** An import or an ingest of such files stops until it is given `--round`.

**Review.** A tester who had not seen the fix read it, and checked that the test of `--round` fails with the programs of the last release. The tester found nothing wrong.
