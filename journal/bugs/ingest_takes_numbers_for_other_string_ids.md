# An ingest took numbers for other string ids

**Status:** fixed

**Found by.** A tester.

**How it showed.** The graph had "00001", and a Parquet file the integer 1. Its removal was lost, and its row made a second node.

**Cause.** An ingest printed declared integers as text.

**Fix.** As in a write, an integer is taken only if the graph has its string. Refusing them all, as lines do, would have stopped every feed of a graph that was imported with `--string-ids`.

**Test.** `regressions/test_ways_of_removing.py`: `test_an_ingest_takes_an_integer_only_for_a_string_that_the_graph_has`.

**Cost.** A Parquet file that creates nodes in such a graph must have strings.
