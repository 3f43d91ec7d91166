# An ingest of an export with types or groups skipped rows of zeros

**Status:** fixed

**Found by.** A tester.

**How it showed.** The export was ingested into a graph that had its nodes already. An account whose flag had been cleared kept it.

**Cause.** A first row of zeros without a `row_time` was left out, since a new node has those anyway.

**Fix.** It is written. It is still left out for a node that a slower feed may yet create, and where a graph that began empty would give it another group's `row_time`, which a whole copy must not have. The choice depends only on the export and on the import, so every run has the same records.

**Test.** `regressions/test_ingested_copies.py::test_the_zeros_of_a_typed_export_replace_a_live_graphs_rows`.

**Cost.** Those rows are sent. In the two cases that remain, zeros replace nothing.
