# An ingest forgot the import's column of times

**Status:** fixed

**Found by.** An independent review.

**How it showed.** After an import with `--time ts`, an old record with `ts` replaced its node's current row, in silence.

**Cause.** The graph kept the names of its features, and not that of its times.

**Fix.** From format 15 on each type, relation and imported group keeps that name, and exports carry it. An ingest reads it, `time` or `row_time`. A swap is refused if the copy has forgotten those names, as one does that the last release has made.

**Test.** `regressions/test_times_of_input.py::test_an_ingest_finds_the_imports_column_of_times` and `test_each_table_and_group_keeps_its_own_column_of_times`.

**Cost.** A graph of an earlier format never learns the name, and nor does its copy.
