# A drain waited for ever for an unfinished import

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** An import had been begun and never finished. `shoal server remove` then never returned, and the status did not say why.

**Cause.** The import's partitions counted as the server's replicas, but nothing could be moved before the import's commit.

**Fix.** From format version 10 on, the leader places such partitions on other servers at once. That is safe, since the commit counts only uploads to the
servers that have a partition then. In an earlier format the drain is refused, and the error names the import.

**Test.** python/tests/regressions/test_repair.py::test_a_server_is_removed_in_the_middle_of_an_import_which_then_ends, which times out without the fix; the
test after it there; and two tests of the catalog in crates/catalog/tests/catalog/repair.rs.

**Cost.** The catalog accepts `BeginMove` during an import from version 10 on (`DRAINED_IMPORTS`). An import that is running during a drain may send some
partitions again.

**Review.** An independent review removed three of six servers between two shares of an import. Every removal ended, and the graph was not committed without its data. But the
first share had to be run again, whereas the documents said that any share would do. They are corrected.
