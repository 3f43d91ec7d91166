# A write that was refused for its bookmark was committed later

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** The client's first copy went to a server that was cut off. A second copy was refused for its bookmark, and the client raised `InvalidArgument`. The bookmark then got the expected value, and the first server committed the write.

**Cause.** The client took every `InvalidArgument` of a write without times for final.

**Fix.** A refusal is final by itself only if nothing that can change was its cause. That excludes writes with a bookmark, with times, with `create_missing`, or that may need string ids. For those the client waits for the other copies, and then withdraws the call (refused_write_ends_in_doubt.md). If that fails, it raises `WriteInDoubt`. A gateway likewise stays in doubt if its own second try is refused for its times.

**Test.** python/tests/regressions/test_outcomes.py::test_a_refused_write_is_not_committed_later_by_a_server_that_was_cut_off. Without the fix the refused write moved the bookmark.

**Cost.** While a server is silent, such a refusal may take two seconds.

**Review.** An independent review read the client's and the catalog's paths for a refusal that a late copy could overturn, and found none. It sent some 900 writes with a wrong bookmark during rolling upgrades from the last release, with old and new clients, and none was applied. A withdrawal lasts 65 minutes, so it does not cover a server that holds an unread request for longer.
