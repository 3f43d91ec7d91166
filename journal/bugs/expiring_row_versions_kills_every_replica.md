# Expiring one version of every row built a second index, and all three replicas were killed

**Status:** fixed

**Found by.** A tester of the servers.

**How it showed.** The tester imported 65 daily versions of each of 300,000 nodes, with a window of 64 days. One edge of the next day made each node's oldest version expire. The kernel killed all three servers, and again after each restart.

**Cause.** Readers use the index without a lock, so pruning copies a history to a new array. It freed the old arrays only after its whole pass, and a freed array served only a history of the same size.

**Fix.** Pruning copies a thirty-second of the index, and then waits until the old arrays have been freed. The rule for freeing them is as it was. After a second it gives up, stays due, and later goes on from the same node,
so a stalled reader holds up neither checkpoints nor much memory. A free array is split to serve smaller ones, so the next histories move into the old arrays.

That alone would have stopped the writes, because a full array of 64 owes 128 records to its next doubling. So a history that would fill more than three quarters of the smaller array keeps twice the room.
A very long history is owed the copy that pruning it takes. An import's files hold at most two million versions, since a rewrite keeps a file's keys in memory.

**Test.** `pruning_builds_no_second_index_and_waits_for_a_slow_reader` and `the_expiry_of_one_version_does_not_take_the_room_for_writes` in `crates/graph/tests/graph/many_versions.rs`.

**Cost.** While reads last longer than a second, each compaction prunes only a part of a large index, and a checkpoint may wait a second for it. What `shoal status` says that pins hold is then brought up to date later. No format changes.

**Considered.** Dropping the oldest versions in place needs no copy, but pins and steps of time also drop versions from the middle of a history.

**Review.** A tester who had not seen the fix found no wrong row among 528 million that were read during pruning, and no server was killed in the first script at 1,480 MiB. At its own 1,400 MiB the servers were nearly full before the trigger.
The tester found that a restart forgets the doubled room of a pruned history, which then owes its next doubling, so that a rolling restart stopped the writes of a healthy cluster with little memory to spare. Reads of over a second were not tried.
The restart is [fixed](rolling_restart_stops_writes_with_row_versions.md).
