# Small reads of quiet nodes got a server killed

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A server had moved 550 MB of quiet nodes to its temporary file, and given their room to rows. Eight batches of 1,024 scattered seeds got it killed within a second.

**Cause.** Each node brought back the runs of 64 KiB that it was in, with no reservation. Writes, the census and listings did the same.

**Fix.** A run comes back only within an allowance, which the budget renews at each measurement. Beyond that a read takes its word from the disk, and a write is noted beside the run (`nodes/paged.rs`). So no caller has to ask for room.
Charging each write for the runs that it might touch was rejected: nearly any write would have had the rows make way for all of them.

**Test.** `crates/graph/tests/graph/quiet.rs`: `quiet_nodes_are_read_and_written_on_the_disk_while_there_is_no_room_to_bring_them_back`, and a unit test in `paged.rs`.

**Cost.** While memory is full, quiet nodes come back more slowly, and each read of one takes a read of 1 KiB until then.
