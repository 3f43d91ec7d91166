# A server whose limit was lowered could outgrow it as it restarted

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** 300,000 nodes had 50 versions each. The server's limit was lowered to 887 MiB, and it served reads with 687. As it restarted it took 930. With a fixed
limit, no server passed it in six runs.

**Cause.** [A fix](rolling_restart_stops_writes_with_row_versions.md) gives nearly full histories the memory that they are owed as they are loaded. A lowered limit no
longer has that memory.

**Fix.** A replica that has counted its versions asks before it takes that memory (`Replica::open_asking`). The server adds up what all its replicas will take, assuming the
worst of those that are still counting, and says no unless that leaves 64 MiB (`server/src/replicas/opening.rs`).

**Test.** `test_row_versions.py::test_a_restart_gives_histories_room_to_grow_only_if_the_limit_has_it`. Without the fix, three partitions take 313 MiB of 280.

**Cost.** Opening goes twice more over one count for each node. A server that said no refuses writes until it has the memory that they are owed, as it did before its restart.

**Review.** A tester who had not seen the fix reran the first script with 120 MiB to spare: the server took 531 MiB of 871, and 929 of 890 without the fix. But
assuming the worst of unread replicas partly brings back [the earlier bug](rolling_restart_stops_writes_with_row_versions.md). With four partitions, twelve
million nodes of two versions and up to 100 MiB to spare under an unchanged limit, writes were refused after 13 of 13 restarts, and after 5 of 13 without the fix.

A replica now waits for the others that are being read, for up to 20 seconds, before it takes no for an answer
(`a_replica_is_judged_by_what_the_others_turn_out_to_take`). It also measures memory only if it has a choice, since a test counts those measurements.

Another tester found that no start passed its limit, with 1, 4 or 64 partitions, and that a file that hangs delays the other replicas by those 20 seconds (24 s in all, against 3 s).
But the case of four partitions still fails, as it now did without either fix too. On the same folders, writes were refused after 4 of 4 restarts under 2,450 MiB, against 1 of 4 without either fix, and never
from 2,550 MiB on. The likely cause is that the estimate of 64 bytes for each node is more than such nodes hold.
