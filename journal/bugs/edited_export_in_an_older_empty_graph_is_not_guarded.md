# An edited export was not guarded in an empty graph that was older than the export

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** A graph was imported with `--empty`, and only then was the old one exported. Edited copies of the export's tables were ingested, and the swap lost a
later write.

**Cause.** Since [a fix](feed_beside_an_export_passes_for_it.md), such tables count as data of unknown origin. That is presumed to be of an export only if the export
came before the import.

**Fix.** An export is also presumed to be for each graph that is still empty and has named no origin (`Renewals::note_export`).

**Test.** `test_renewals.py::test_a_graph_that_was_empty_at_an_export_is_presumed_to_be_loaded_with_it`.

**Cost.** If such a graph is loaded with other data, it needs `--force` to replace the exported one.

**Review.** A tester who had not seen the fix reran the script in two forms, and the swap was refused, as it was after a restart in a like case. Renewals after an earlier
backup, or after the backup of an unrelated graph, still needed no `--force`, and the old graph could be dropped. A graph that took a write before the export is not empty, so
data of unknown origin in it is still not guarded.
