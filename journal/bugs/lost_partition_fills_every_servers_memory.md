# A partition without a majority stopped the writes to all others in the end

**Status:** fixed

**Found by.** This was not recorded. It came to light during the work on related bugs.

**How it showed.** Two of five servers died just after a write. The log of epochs then kept every later write to the partitions that had a majority, beyond its share of memory.
A write takes about 800 bytes, so a server with 10 GB to spare lasted for some twelve million, and then all writes were refused. Their stored parts stayed too.

**Cause.** The log was one run of epochs, which was cut only from its old end, and never past a write that a majority had not saved.

**Fix.** If the oldest record is stuck for 90 s, the catalog *thins* the log behind it (`Checkpoints::thin`). A write goes on the same terms as before: a majority of each of its partitions has saved it,
and either a server needs the room or twenty minutes have passed. The writes of the lost partition stay, with their parts, so its servers replay them when they return.

No state was added. The log already had, for each partition, the last removed epoch that changed it, and a replica before that epoch copies a peer. That table may now be ahead of the log's base.
A mirror gets the table and removes the same writes itself (`State::thin_log`), so neither a snapshot nor an update has a new field.

In a graph with times nearly every epoch moves the clock, which the lost partition needs too. Such a record stays without its writes. It goes once its epochs have expired and are not pinned,
unless a write that stays comes next.

Cutting on the word of the one replica that is left was rejected. Its checkpoint would be the only copy of a write, and it may not have the write at all.

**Test.** crates/server/tests/simulation/room.rs::a_partition_without_a_majority_does_not_keep_the_writes_to_others_in_the_log. Without the fix the log holds all 20,000 writes.
The next test there covers the stored parts. `combinations/lost_partition.rs` compares the returning replicas with the model, for every kind of graph, with pins, restarts and losses of power.
crates/catalog/tests/catalog/thinning.rs compares thinned logs and mirrors with the whole log.

Five real servers with 160 MiB each took 70,000 writes with two of them dead. Without the fix the log grew to 7,480 epochs, and with it it stayed at 4,300. Every write was there after the two
had returned: with a restart of all in a cluster that was upgraded from 3343da7, with one of the two on an empty disk, and after a restore.

**Cost.** The log may have gaps from format version 10 on, so a cluster has the fix only after `shoal upgrade`. While it has gaps, every update to a mirror carries the table, a few bytes for
each partition, and each thinning reads the records that are stuck. Those are the lost partition's last minute and a half of writes.

**Review.** An independent review read every user of the log for a reliance on there being no gaps, and found none. It added a simulation in which partitions lose and regain their majorities in turn, with losses of power,
an empty disk, pins and compaction. After every step, each epoch that the replicas will answer for is compared with the model, even if it has expired. A longer form of it passed 700 seeds. Five real servers with a window, `--drop-idle` and string ids took
over 53,000 writes with two of them dead, and the log was thinned. The two returned after a restart of all, and in another run on empty disks. The clock and the times of all edges were right at two pins and at the newest
epoch, also with each of the other three down. It did not repeat the runs with 3343da7 or with a restore. The changed tests are as strict as before. With a retention time of hours, the moves of a graph's clock [could still fill memory](lost_partition_keeps_every_move_of_the_clock.md).
