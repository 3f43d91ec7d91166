# While a partition has no majority, the log keeps every move of the clock for the retention time

**Status:** open

**Found by.** A review of [the thinning of the log](lost_partition_fills_every_servers_memory.md).

**How it showed.** After 1,000 epochs and a request for room, the catalog's log has no write but two, and still a record for each epoch. At 256 bytes each and a hundred epochs a second, that is about 90 MB an hour. It has not been run to a full memory on real servers.

**Cause.** The lost replicas must know the clock of every retained epoch when they return, and have only the log to learn it from.

**Fix.** None was built. Dropping the records would expire that partition's epochs early. Packing them changes the format, and still grows with the retention time. A returning replica could fetch the clocks from a replica of another partition, which has them all, but that needs a new message and a new way to follow the log.

By the sizes of its types, such a record takes about 90 bytes, and the 256 above are the server's estimate for any epoch. A healthy replica keeps 24 for each retained epoch too. So packing would save about three quarters, and end nothing.
On five real servers with two dead, each of the others grew by about 20 MiB in 10,500 epochs, and by 6 with none dead. That run was too short to show this bug, since whole writes stay for the first twenty minutes.

**Test.** `moves_of_the_clock_go_for_room_although_their_epochs_are_retained` in `catalog/tests/catalog/thinning.rs` is expected to fail.
