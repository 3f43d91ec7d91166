# `graph.erase([])` was refused on a graph with types

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The manual's call to purge at once raised `InvalidArgument`.

**Cause.** It asked for a type, which an empty list does not need.

**Fix.** An empty list needs none.

**Test.** `test_erasures.py::test_an_empty_list_purges_a_graph_with_types`.

**Cost.** None.
