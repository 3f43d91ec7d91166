# The export of a directed graph was imported as an undirected one

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** The export was imported without `--directed`, and not by the command that it had printed. Every list gained the reverse edges, with no warning.

**Cause.** The import did not read `directed` from `export.json`.

**Fix.** It refuses the other direction, either way, and says how to ask for it on purpose. Other options, such as `--repeats` and `--window`, are still the operator's to
choose anew.

**Test.** `test_renewals.py::test_the_export_of_a_directed_graph_is_not_imported_as_an_undirected_one`.

**Cost.** Changing the direction takes an edit of `export.json`.

**Review.** A tester who had not seen the fix reran the case, which is now refused, also with `--empty` and for an export of 3343da7. The direction is still not checked
if the edges come as a data frame with `bookmarks=`, through a link of another name, or by an ingest into an undirected graph.
