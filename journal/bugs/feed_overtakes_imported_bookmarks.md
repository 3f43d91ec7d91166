# A running feed overtook the bookmarks of an import, and wrote its input twice

**Status:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** Twelve consumers kept retrying while a lost cluster was made anew from a backup of 900 edges. The restored graph had 1,150 to 1,500, and the import
succeeded without a warning.

**Cause.** The import committed the graph first, and set its bookmarks afterwards, one at a time.

**Fix.** The importer sends the bookmarks as soon as the import has begun, and they appear with the graph. An import that replaces an unfinished one forgets that one's.
On a cluster of an earlier format version they are still set afterwards, so stop the feeds there until the import has ended.

**Test.** `python/tests/regressions/test_renewals.py::test_no_writer_finds_an_imported_graph_without_its_bookmarks`.

**Cost.** Format version 10: the catalog's command `ImportBookmarks`, and the call `Import/SetBookmarks`.

**Review.** A tester who had not seen the fix made ten renewals while a feed kept retrying on the new graph, and killed the import, the feed and the servers meanwhile.
Each edge was there once. An import that is run again after its commit, when a feed has already gone on, still ends with the error that records may be there twice,
although they are not.
