# After a group was added, replicas could not mend each other

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Two replicas lost different pages of what should have been one file, and the partition stayed down.

**Cause.** A running replica put a new group last, and one that was opened put it with its type. A checkpoint numbers its files in that order, and each manifest salts the files of the next.

**Fix.** Both put the groups in one order: those of the import, and then the others as they were added. A running replica of the last release has that order too, so it needs no new format. Replicas that differ already copy a peer's files once, as before, and then stay alike.

**Test.** `a_replica_that_was_opened_after_a_group_was_added_writes_the_same_files` in `crates/graph/tests/graph/many_groups.rs`.

**Cost.** During a rolling upgrade, a server of the last release that has been restarted since a group was added may still differ, until it is upgraded.
