# While a partition has no majority, the log keeps every move of the clock for the retention time

**Status:** fixed

**Found by.** A review of [the thinning of the log](lost_partition_fills_every_servers_memory.md).

**How it showed.** After 1,000 epochs and a request for room, the catalog's log has no write but two, and still a record for each epoch. At 256 bytes each and a hundred epochs a second, that is about 90 MB an hour. It has not been run to a full memory on real servers.

**Cause.** The lost replicas must know the clock of every retained epoch when they return, and have only the log to learn it from.

**Fix.** Once such records take half of the log's share of a server's memory, that server has the catalog expire the oldest epochs early (`Command::Expire`), and the next thinning drops their records. Pins stay.
A read of such an epoch fails as it would after the retention time, which is better than a dead server. That half is a sixteenth of the smallest server's memory, or 4 MiB: 4 million epochs with 16 GiB. So the default ten minutes are cut short only on very small servers.

The epochs expire in every partition, and not only in the lost one. That needs no new state, and nearly every batch touches all partitions anyway. Packing the records changes the format, and still grows with the retention time. A returning replica could fetch the clocks from a replica of another partition, which has them all, but that needs a new message and a new way to follow the log.

By the sizes of its types, such a record takes about 90 bytes, and the 256 above are the server's estimate for any epoch. A healthy replica keeps 24 for each retained epoch too. So packing would save about three quarters, and end nothing.
On five real servers with two dead, each of the others grew by about 20 MiB in 10,500 epochs, and by 6 with none dead. That run was too short to show this bug, since whole writes stay for the first twenty minutes.

**Test.** `moves_of_the_clock_go_for_room_although_their_epochs_are_retained` in `catalog/tests/catalog/thinning.rs`, and `a_partition_without_a_majority_keeps_no_more_moves_of_the_clock_than_fit` in `server/tests/simulation/room.rs`.
`combinations/lost_partition.rs` compares the returning replicas with the model after early expiries. It has not been run on real servers.

**Cost.** A cluster has the fix only after `shoal upgrade` to format 15.
