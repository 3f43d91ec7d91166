# One absent server filled the memory of the others

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** With one of three servers dead, the other two refused all writes within a minute, under a limit of 480 MiB.

**Cause.** The catalog kept every write in its log for twenty minutes, for the absent replica. A write takes about 800 bytes there and in the index of stored
parts, and nothing bounded their sum.

**Fix.** Each server estimates what the logs of all its graphs take (`replicas/backlog.rs`). Beyond an eighth of its memory, or a third of what is left for
writes, it proposes `CutLog`. That removes the oldest records, but only those that a majority has in checkpoints. If the log takes more than is left for writes,
the server also saves at once, and keeps earlier checkpoints for a minute and no longer. A fixed bound in the catalog was rejected: it would make large
servers copy whole replicas after a short absence.

**Test.** crates/server/tests/simulation/room.rs::the_log_that_waits_for_an_absent_server_stays_within_its_share_of_memory. Without the fix the log holds all
20,000 writes. crates/catalog/tests/catalog/forgetting.rs::a_server_without_room_has_the_log_cut_as_far_as_a_majority_has_saved_it checks that a majority is
still needed.

**Cost.** A new catalog command in format version 10, so a cluster has the fix only after `shoal upgrade`. The smallest server decides how long a peer may be
away without copying. A minute and a half of writes must fit in memory, or some are refused. So may they be while the log waits for a second copy.

**Review.** An independent review broke it in four ways in the simulation. Three are fixed, each with a test in room.rs that failed before.

- A copy that took longer than the bounded log lasted was useless once it was open, and so was every later one. The log now waits for the second (`replicas/chase.rs`).
  Test: `a_copy_that_takes_longer_than_the_log_lasts_catches_up_under_steady_writes`.
- A server whose memory the log filled deleted its earlier checkpoints, so a restore could not go back by the minute that 3343da7 promised. They now stay.
  Test: `a_log_that_fills_memory_still_reaches_back_as_far_as_a_restore_may`.
- Large servers kept a log that the small absent one could not have loaded. They now remember its capacity, though not across their own restarts.
  Test: `the_log_that_waits_for_a_small_server_fits_into_that_servers_memory`.
- A partition without a majority kept the whole log. That has [a fix of its own](lost_partition_fills_every_servers_memory.md).
