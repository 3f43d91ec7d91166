# An import with `--bookmarks` that was run again locked out every feed

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** A script restored a backup by `import --empty --bookmarks` and an ingest, and was later run again. The graph then awaited its export once more, and
refused every feed. A full import that was run again brought back a deleted bookmark, or ended with a false warning of doubled records.

**Cause.** An import that found its graph committed could not tell whether the graph had begun with its bookmarks, and so set them.

**Fix.** The catalog keeps a digest of the bookmarks that a graph began with, and tells the importer if it is given the same ones again.

**Test.** `test_renewals.py::test_an_import_that_is_run_again_leaves_the_bookmarks_alone`.

**Cost.** 16 bytes in the catalog for each thousand imported bookmarks. Before format version 10 the bookmarks are still set after the commit, by every run.

**Review.** A tester who had not seen the fix reran both forms of the case, and tried string ids, 10,000 bookmarks and a restart. All were right, and the digest appears
in no export. A graph that the earlier release imported has no digest, so its import, run again after the upgrade, still ends with the false warning of doubled records.
