# A damaged last write of the catalog's log passed for a torn one

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** One bit flipped in the last frame of a stopped server's log. The server started healthy without an acknowledged write, and gave its
epoch to another in the same history.

**Cause.** Every bad last frame was taken for a write that a loss of power had torn.

**Fix.** A frame is torn only if it is cut short or has blank sectors (replication/src/store/format.rs). A single flipped bit is put right before the
start. After worse damage the earlier frames are used, but the disk counts as an old copy: the others do not rely on it, and a lone member begins a
new history. A synced frame that is later cut off or zeroed is told from a torn one by the file `end`, which names the last durable entry
(replication/src/store/end.rs). That file is not synced, so damage that comes together with a loss of power can still pass for a torn write.

**Test.** crates/replication/tests/files.rs::a_damaged_last_write_is_not_taken_for_a_torn_one, which fails if every bad last frame counts as torn, and
python/tests/regressions/test_catalog_files.py, whose tests of the last write fail on the old release.

**Cost.** One more small write, without a sync, for each write of entries, and one more file, which older releases ignore. A file system that shows stale bytes, and not zeros, in a torn write makes that member count as a copy.

**Review.** An independent review zeroed the last frame, zeroed two bytes of its length, and cut off three frames. Each still lost acknowledged writes
in the same history, and the file `end` was added for that (test_damage_that_looks_like_a_torn_write_begins_a_new_history). Writes that are truly torn
keep the history.
