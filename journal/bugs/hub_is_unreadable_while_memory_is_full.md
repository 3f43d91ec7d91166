# Every neighbor of a very large hub could not be read while memory was full

**Status:** fixed

**Found by.** This was not recorded. It came to light during the work on related bugs.

**How it showed.** Five servers of 520 MiB were written to until their memory was full. 39 reads of all the neighbors of a hub with three to four million raised
`InvalidArgument` ("no replica has the memory"), and the same read worked before and after.

**Cause.** One node's sample is made whole, and since [reads are charged to the budget](../budget.md) it needs a promise of 32 bytes a neighbor. A full server has
only its reserve.

**Fix.** A sample with room for all of a node's neighbors is just its list. So if no replica can make it, the client reads the list in pages, as an export does,
and keeps the entries in the seed's range of times (`crates/client/src/read/hubs.rs`). A page fits in any call's own share of memory.

**Test.** `python/tests/regressions/test_readers.py::test_a_list_that_no_replica_has_room_for_is_read_in_pages` compares such batches with those of a large
server. Without the fix the small one refuses. The script that filled a server's memory now passes too.
`test_a_list_that_one_replica_has_no_room_for_comes_from_another` now leaves one neighbor out, so that paging cannot hide what it tests.

**Cost.** None for other reads. A fanout of over a hundred thousand that takes only a part of a list still needs room on one replica.

**Review.** An independent review compared paged batches with those of a large server on undirected graphs with a window, with `--drop-idle` and with `--repeats merge`:
two hops, disjoint subgraphs, times, an older snapshot, changed rows, and a replica killed between pages. All were equal, and short deadlines held. It did not try a server of 3343da7 or an epoch that
expires between pages. The changed test is as strict as before: it still needs the one large replica, which it would not with a fanout of -1.

It found that paging never began while one replica was silent, since the read waited for that one's answer until its deadline. With a fanout of -1, a majority's refusal is now enough
(`test_a_list_is_read_in_pages_while_a_replica_is_silent`, which raised `Unavailable` without that). Any other fanout still waits, since the silent replica may be the only one that can serve it.
