# A rolling restart stopped the writes of a graph with many versions of rows

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** Three healthy servers with little memory to spare were restarted in turn. They then held half their limit, and refused writes.

**Cause.** [Pruning](expiring_row_versions_kills_every_replica.md) leaves a nearly full history in the larger array, which owes nothing. Loading put it in the smaller
one, which owes more than it saves.

**Fix.** Loading also gives the larger array to a nearly full history, if a write has added to it. A history that was only imported keeps the smaller, so that an import
which fits can be opened.

**Test.** `crates/graph/tests/graph/many_versions.rs::a_restart_takes_no_room_from_histories_that_were_pruned`.

**Cost.** Such a history takes at once the memory that it was owed, also in a copy.

**Review.** A tester who had not seen the fix reran the first script, which passed, and restarted servers that had been written until they refused, with one wipe and with folders of the last release.
None passed a fixed limit. But a server whose limit had been lowered served reads with 687 MiB of 887, and took 930 as it restarted.
