# One absent server filled the memory of the others

**Status:** fixed

**How it showed.** With one of three servers dead, the other two refused all writes within a minute, under a limit of 480 MiB.

**Cause.** The catalog kept every write in its log for twenty minutes, for the absent replica. A write takes about 800 bytes there and in the index of stored
parts, and nothing bounded their sum.

**Fix.** Each server estimates what the logs of all its graphs take (`replicas/backlog.rs`). Beyond an eighth of its memory, or a third of what is left for
writes, it proposes `CutLog`. That removes the oldest records, but only those that a majority has in checkpoints. If the log takes more than is left for writes,
the server also saves at once and keeps no earlier checkpoint, as it does on a short disk. A fixed bound in the catalog was rejected: it would make large
servers copy whole replicas after a short absence.

**Test.** crates/server/tests/simulation/room.rs::the_log_that_waits_for_an_absent_server_stays_within_its_share_of_memory. Without the fix the log holds all
20,000 writes. crates/catalog/tests/catalog/forgetting.rs::a_server_without_room_has_the_log_cut_as_far_as_a_majority_has_saved_it checks that a majority is
still needed.

**Cost.** A new catalog command in format version 10, so a cluster has the fix only after `shoal upgrade`. The smallest server decides how long a peer may be
away without copying. While the log is at its bound, a restore may find it cut past one replica's earlier checkpoint, and a server whose memory it fills keeps
none.

**Review.** Not yet reviewed.
