# A passing read error kept a replica closed while memory was tight

**Status:** fixed

**Found by.** An independent review of earlier fixes.

**How it showed.** An independent review of the repairs started a server whose replica only just fitted in its memory, and failed one open. The replica never
opened: "the memory is nearly full: 72 MiB are free, and 78 MiB must be". 3343da7 opened it, so the new way of mending had caused this.

**Cause.** A mend asked for memory and a reserve like a copy from a peer. A start opens a replica without asking.

**Fix.** A mend that has nothing to fetch asks for no room (`replicas/copy.rs`).

**Test.** `python/tests/regressions/test_storage.py::test_a_replica_that_only_just_fits_in_memory_is_opened_after_a_passing_error`. Without the fix the read times out.

**Cost.** None.

**Review.** An independent review flipped a bit instead of failing a call. That mend has a file to rebuild, so it still asked for memory, and the replica never opened. Now no mend of
a server's own checkpoint asks for memory. The test is `test_a_replica_that_only_just_fits_in_memory_is_mended_from_its_parity`. Going back or splicing still asks for it if a file must be fetched.
