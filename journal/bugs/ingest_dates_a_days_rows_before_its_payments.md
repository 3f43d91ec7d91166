# An ingest dated a day's rows before that day's payments

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A read as of the morning had features that counted the evening's payments.

**Cause.** Rows without times sorted before all edges.

**Fix.** The rows of a table without times follow the group's edges. A new node must exist sooner, so each node's first edge carries its row, with `keep_rows`. That is what one `graph.write` stores. Writing all rows first and again at the end was rejected on paper: it counts records twice, and dates a new node before its first edge. A group that an earlier release began keeps its order.

**Test.** `regressions/test_changing_folders.py`: `test_rows_without_times_are_dated_as_in_one_write`.

**Cost.** Three more sorts on disk, and such a row is sent twice if its node has an edge. A null beside rows with times still sorts first, as in an import.
