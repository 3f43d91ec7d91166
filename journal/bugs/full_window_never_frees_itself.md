# A full graph with a window stayed full for ever

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** A burst filled a server's memory. The feed went on with times at which every stored edge was outside the window, and was refused until an operator moved the clock.

**Cause.** Edges expire only when the clock moves, and only a committed write moved it.

**Fix.** `server/src/gateway/stalled.rs`. Once a gateway has refused writes for lack of memory or disk for five seconds, and has committed none with times, it proposes the catalog's
existing `MoveClock`. That makes a new epoch, so no epoch changes its content and pins keep their edges. Three rules guard against a wrong time. One refusal moves nothing. The clock goes to the
*earliest* time in the refused writes. And it goes no further at once than `--max-jump`, or two windows without one. The refusal now names `shoal clock --move-to`.

Two kinds of write never show a server their times: one that is too large for a full server to read, and one whose new string ids are refused first. The client then sends the times in the new call `NoteRefusal`.

A writer that only ever repeats one write moves the clock no further than that write's first time. If the window up to there does not fit, nothing may expire, and the graph needs more room.

**Test.** `python/tests/regressions/test_reclaiming.py::test_a_full_window_follows_the_feed_but_no_wild_time`, on a full disk. Without the fix it waited in vain for the clock to move.
`test_the_clock_follows_writes_whose_times_no_server_has_read` covers the two other kinds, on full memory. `stalled.rs` has a unit test of the rules. The script fills memory instead, and its writes resumed after 13 s.

**Cost.** Behavior: the clock can pass the latest committed time. A writer that skips refused writes and sends them later finds them late. A time that is wrong by less than the limit, and that is
sent for five seconds with no earlier one beside it, expires what it would have expired by committing. One new RPC, which an earlier release answers with an error that is ignored. It can add 0.1 s to a refusal.
`shoal ingest` needed [a fix of its own](full_window_ignores_an_ingest_of_new_strings.md) for new string ids.

**Review.** An independent review found that the clock followed the first time of a write whose last time broke `--max-jump`. With room such a write is refused for good, but on a full server it expired every edge.
Now it is not followed (`test_the_clock_follows_no_write_that_breaks_max_jump`, in which the clock went from 10 to 1500). By reading: the clock moves only in a new epoch, and `NoteRefusal` needs the write token, has a request of at most 4 KiB, and starts at
most two proposals in five seconds for each gateway and graph. It does not check that a server is full, which gives a writer nothing that a write would not, and security.md now says so. A write that is invalid for a reason that a full server never gets to
see, such as an unknown node, is still followed within the limit.
