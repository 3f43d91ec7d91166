# A `*` can stand for its columns in another order than the graph's

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** A graph was imported with `--features 'risk_*'`. A later file had those columns in another order, and was ingested alone with the same option. Its
features were stored in that other order, with no error.

**Cause.** A `*` took its order from the first file of the import or ingest, and a graph kept no names of columns. [Within one
feed](new_file_reorders_starred_features.md) the order now stays the same.

**Fix.** [The schema keeps the names](../tables.md#names-of-columns), and an ingest matches each file to them. On a graph without names, a `*` that matches several columns is refused.
We first held that no fix was possible for such a graph, and a tester pointed out that refusing is one. Sorting the matches would have exchanged the features of existing graphs.

**Test.** `python/tests/regressions/test_column_names.py`.

**Cost.** An ingest's columns must have the names that they had in the import. A command with a `*` that works on an older graph must now list its columns.
