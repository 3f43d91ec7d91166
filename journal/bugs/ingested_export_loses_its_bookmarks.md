# An export that was ingested lost its bookmarks

**Status:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** The printed command was run with `--empty`, and the export was ingested, as the documents say. The feed then wrote all its edges again, and no command
warned. The export of a graph whose nodes had all gone could not be imported with the printed command at all.

**Cause.** `--empty` ignored `--bookmarks`. An empty graph must not have them yet, or an ingest under one of their names would skip its records.

**Fix.** Such an import leaves one bookmark that says which it awaits. The ingest of that export sets them at its end, except for its own. An export without nodes prints
`--empty`, and its bookmarks are set at once.

**Test.** `python/tests/regressions/test_renewals.py::test_an_ingested_export_brings_its_bookmarks_if_they_were_asked_for` and
`test_the_export_of_an_empty_graph_is_imported_with_its_bookmarks`.

**Cost.** One more look-up at the end of an ingest of an export. `--empty` now stops, as any import does, at `--bookmarks` that the export could not record.

**Review.** A tester who had not seen the fix repeated the import and the ingest, and the bookmarks were right. The tester found that an export whose tables are ingested
by two commands never gets them, and that the export of a graph without nodes is imported without its clock.
[The first](export_ingested_table_by_table_loses_its_bookmarks.md) and [the second](export_without_nodes_loses_its_clock.md) are fixed.
