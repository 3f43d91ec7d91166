# A `*` can stand for its columns in another order than the graph's

**Status:** open

**Found by.** A tester of the clients.

**How it showed.** A graph was imported with `--features 'risk_*'`. A later file had those columns in another order, and was ingested alone with the same option. Its
features were stored in that other order, with no error.

**Cause.** A `*` takes its order from the first file of the import or ingest, and a graph keeps no names of columns. [Within one
feed](bug-new_file_reorders_starred_features.md) the order now stays the same.

**Fix.** None is possible for a graph as it is stored today. The same later file is right for a graph whose import had its order, and the two graphs differ in nothing
that an ingest can read. Sorting the matches would exchange the features of every existing graph whose files are not in that order. Keeping the names in the schema would
protect new graphs. That changes the format, and was not built.

**Test.** `python/tests/known_bugs/2-wrong-answers/star_takes_another_order_under_a_new_name.py`, which is expected to fail.

**Cost.** None.

**Review.** A tester reran the case, and agrees that an ingest cannot learn the right order from a graph that exists today, but not that no fix is possible. An ingest
could refuse a `*` that matches several columns, at the cost of commands that work now. And an import could keep a digest of the names in a bookmark, which would
protect new graphs with no change of format.
