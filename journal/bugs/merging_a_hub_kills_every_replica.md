# Compacting a hub's list got all three replicas killed for memory

**Status:** fixed

**Found by.** A tester of the servers.

**How it showed.** The tester gave three servers 700 MiB each, and a merchant with 5 million edges of 16 attributes, which take 325 MiB. After 526,000 written edges, and with no fault,
the kernel killed all three, and again after each restart.

**Cause.** A merge loads its new stripe beside the old one, and a stripe is at least one whole list. The reserve had room for an ordinary stripe only, and a merge asked for nothing. So feature rows did not give way to it either.

**Fix.**

- Every merge of stripes asks for its memory (`graph/src/replica/room.rs`), whether the upkeep, a full compaction or the applier takes the step. The server evicts rows for it, or refuses (`Budget::grant_merge`).
  A refused merge is tried again every two seconds, and a full compaction passes over it. The size leaves out what has left the window, so a full server can still take the step that frees its memory.
- What the largest stripe needs beyond the reserve is kept from writes (`server/src/replicas/merging.rs`). It is kept once for all replicas, so merges that do not fit together take turns.
  It is not kept from reads, committed parts or repairs, nor for an imported stripe that has had no write and has no window.
- A further graph is refused if its largest stripe could not be merged. A first import may still fill a server, as before. An import, a copy and a start also count the copy of a long list's times that loading makes.

**Test.** `python/tests/regressions/test_merging_hubs.py` has a server with no room for the merge, one that restarts with it due, one that is full of rows, and a further graph. All four fail without the fix.
`crates/graph/tests/graph/limits.rs` covers the three ways into a merge, and the window. No test covers the count for loading times.

The tester's script now ends with no server killed: writes are refused after 4,000 to 56,000 edges, since the two copies and the process leave nothing of 700 MiB. These ran for 50 s on three servers in control groups, with one server restarted, and none was killed:

| limit | graph | edges written | peak |
| --- | --- | --- | --- |
| 1,100 MiB | the same merchant | 2.3 million, and then refused | 988 MiB |
| 1,200 MiB | three hubs of 2.5 million such edges in three partitions, and 390 MiB of rows | 2.4 million, none refused | 1,102 MiB |
| 900 MiB | a hub of 15 million edges with times | 2.8 million, none refused | 669 MiB |

**Cost.** A server whose largest stripe exceeds its reserve is full earlier, by the difference and 32 MiB. It then refuses all writes, and not only those to that stripe. A merge of over 16 MiB measures memory at least twice more,
and each merge walks its lists once more to count them. No format changes.

**What was rejected.** Only putting the merge off, with no room kept, accepts more writes at first. But the server could then never compact, and a window would never free that list.
Keeping the room from the import on made a graph that is only read show as full.

**The disk** had [the same bug](full_disk_has_no_room_to_merge_a_hub.md).

**Review.** A tester who had not seen the fix fed single servers of 300 MiB to 2 GiB, with and without hubs, times, windows, rows and reads, and compared most runs with the programs from before it.
No server outgrew its limit through a merge, as the earlier ones did, and where those stayed within it the writes were refused at most 6% earlier, except for one passing refusal in a graph with a window.
But the tester found that the check of a moved replica, as first written, keeps an idle server from rebuilding a lost replica of a graph that is only read. That check [is gone](lost_replica_of_a_hub_is_never_rebuilt.md).
