# With a window, two groups could not be read as of a time

**Status:** fixed

**Found by.** An independent review.

**How it showed.** `graph.features` asked for a `time_window`, which it does not take.

**Cause.** Several groups were read under the rules for a batch with edges.

**Fix.** They are read under the rules for rows alone.

**Test.** `regressions/test_dating.py::test_two_groups_are_read_as_of_a_time_in_a_graph_with_a_window`.

**Cost.** None.
