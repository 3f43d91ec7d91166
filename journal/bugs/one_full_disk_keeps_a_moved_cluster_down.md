# One full disk kept a moved cluster down

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** All folders were copied, and one server's disk was full and had no ballast. No read or write worked.

**Cause.** [The automatic restore](old_folders_of_a_grown_cluster_overrule_the_majority.md) needed every server to save its seal. It could also be written on that
server, or be left to it to begin.

**Fix.** A majority of the members' seals is enough. Each attempt draws one of the servers with the longest log, and after five seconds any member may begin one. The
cluster still waits if only the full server has the longest log.

**Test.** `python/tests/regressions/test_copied_folders.py::test_one_full_disk_does_not_keep_a_moved_cluster_down`.

**Cost.** None.

**Review.** A tester who had not seen the fix ran the first script five times, and woke all members at one instant in 27 moves, so that several began a restore at once. One history
came of it each time, with every write, though a collision delayed it by about seven seconds. A full disk was not tried together with kills.
