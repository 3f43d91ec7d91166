# An empty import took the graph of another export for its own

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** Two backups were restored in turn under one name, each by `import --empty` and an ingest, and nobody dropped the first. Both succeeded, and the graph
had 61 edges for 31.

**Cause.** An import that is run again is recognized by a digest of its rows and columns, and an empty one has no rows.

**Fix.** If its columns are those of an export, the digest now includes that export's history and epoch.

**Test.** `test_renewals.py::test_the_graph_of_one_export_does_not_pass_for_the_empty_graph_of_another`.

**Cost.** None. The exports of 3343da7 name no history, and are still told apart only by their columns.

**Review.** A tester who had not seen the fix reran the case, which is now refused, also with string ids. The same import can still be run again, also across an upgrade
from 3343da7. Two exports that are given as data frames with `bookmarks=` are still taken for one another.

The digest now also comes from `--bookmarks`, which tells those apart.
