# The export of a directed graph was imported as an undirected one, in silence

**Status:** fixed, as far as the silence goes. The result was the documented one.

**Found by.** A tester of the clients.

**How it showed.** The export was imported without `--directed`, and not by the command that it had printed. Every list gained the reverse edges, and nothing said so.

**Cause.** The import did not read `directed` from `export.json`.

**Fix.** The import does what it was told, as it must, and now warns that the export had the other direction. A refusal was built and undone: an import is how a graph
gets other options, and `test_names.py` has always changed the direction in this way.

**Test.** `test_renewals.py::test_the_export_of_a_directed_graph_does_not_lose_its_direction_in_silence`.

**Cost.** None.

**Review.** A tester who had not seen the fix reran the case, which is now refused, also with `--empty` and for an export of 3343da7. The direction is still not checked
if the edges come as a data frame with `bookmarks=`, through a link of another name, or by an ingest into an undirected graph.

That review was of the refusal. The warning covers those three cases too.

Another tester saw the warning with data frames and `bookmarks=`, with a link, and in an ingest. The copy still gets the other direction.
