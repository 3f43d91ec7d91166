# A damaged record of the lineage set every replica aside

**Status:** fixed

**Found by.** A developer, by reading.

**How it showed.** It was found by reading, and confirmed by the test below. In a graph that had ever been restored, a flipped bit in a server's `lineage` file
set aside all its replicas that held a write. With one on each server, nothing served them again.

**Cause.** Without the record, a server cannot tell which history its replicas follow, and rightly trusts none. But the record had only one copy.

**Fix.** It is kept in `lineage` and `lineage.spare`. Either is enough, and the other is written again at the start. If both are damaged, the replicas are still
set aside.

**Test.** `python/tests/regressions/test_storage.py::test_a_damaged_record_of_the_lineage_sets_no_replica_aside`. Without the fix the replicas are set aside.

**Cost.** One more small file for each graph, written once for each new leader of the catalog. The earlier release ignores it.

**Review.** An independent review went through each pair of a sound, damaged, missing and unreadable file, and a crash between the two writes, by reading. It
found nothing.
