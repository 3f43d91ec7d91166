# A feed whose files lay beside an export passed for that export

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** Backups went to the folder that also held a feed's files. Each run of the feed told the catalog that its graph was a copy of the latest backup, so a
swap lost a write. On a graph that awaited an export, the feed was let in early, and its edges were then written twice.

**Cause.** An ingest took any table beside an `export.json` for the export's.

**Fix.** Edges count as the export's only if they, or the nodes that come with them, are its own folder (`Origin::of_tables`), in an import too. A first fix compared the
counts of rows instead, and a second still told the catalog of other edges, with the epoch 0.

**Test.** `test_renewals.py::test_a_feed_that_lies_beside_an_export_does_not_pass_for_it`.

**Cost.** If both of an export's tables are edited copies under other names, they count as data of unknown origin unless the import is given `--bookmarks`.

**Review.** A tester who had not seen the fix reran both forms of the case, which pass. Both still fail if the feed has the export's counts of rows, as the only feed of
a graph does. And an edited copy of the export's edges now silently does not count as the export, which let a swap lose a write that it had guarded before.

That review was of the first fix. The present one ends both cases, and `test_an_edited_copy_of_an_exports_edges_counts_as_the_export` shows the second.

Another tester reran those cases, which pass, and found that a feed beside an export still tells the catalog of it, with the epoch 0. Beside another graph's backup,
that ends the guard of a copy that came as data frames, and a swap lost a write. Beside an old backup of its own graph, it makes the second renewal be refused for no
reason.

Such a feed now tells the catalog nothing (`test_a_feed_beside_the_backup_of_another_graph_does_not_end_the_guard`).

A third tester reran all those cases, which pass, and found a narrow one that was guarded before. If a graph was imported with `--empty` before the export was made, nothing is presumed of it.
An edited copy of the edges that is then ingested without the export's own `nodes` in the same command leaves it unguarded, with no warning, and a swap lost a write.
