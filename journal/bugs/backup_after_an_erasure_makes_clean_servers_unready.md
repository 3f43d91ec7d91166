# A backup after an erasure made clean servers unready

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Long after a purge, servers answered `/ready` with 503 while a backup ran beside writes.

**Cause.** Any replaced file from before the purge's end was taken for one that the purge had replaced, and the server took its report back.

**Fix.** A server remembers that an open replica's folder has been clean. What a purge has replaced never comes back there.

**Test.** `test_erasures.py::test_a_file_that_compaction_replaces_after_a_purge_is_not_taken_for_erased_data`.

**Cost.** None.
