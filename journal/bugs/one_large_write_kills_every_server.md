# One write of 61 MiB killed every server

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** Four million edges went to servers of 500 MiB, and the client's retries carried them from one to the next.

**Cause.** Looking up and splitting took over ten times the write's size, and nothing reserved that.

**Fix.** Each step is charged by its counts (`gateway/room.rs`), and ids are looked up 262,144 at a time. A write that no server could take is refused with `InvalidArgument`. See [the budget](../budget.md).

**Test.** `python/tests/regressions/test_budget.py::test_a_write_that_can_never_fit_is_refused_for_good[edges]`. Without the fix it is not refused for good. `test_the_largest_write_commits_on_servers_that_have_room` guards the other side.

**Cost.** The look-up of a very large write takes several round trips.

**Review.** An independent review committed 64 MiB of edges, and 64 MiB of rows for 5.5 million new nodes, on servers that have room. It had six writers send random writes of up to a million edges, rows or new nodes to servers in control groups of 500 and 1,000 MiB until those were full. The kernel killed none, and the new nodes of every acknowledged write were read.
