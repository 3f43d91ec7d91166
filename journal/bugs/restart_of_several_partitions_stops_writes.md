# A nearly full server with several partitions can refuse writes after a restart

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** One server held four partitions, with twelve million nodes of two versions and 200,000 of 64. It took writes with 100 MiB to spare, and refused them
after a restart under the same limit of about 2,450 MiB. Nothing is lost, and with 100 MiB more it takes them.

**Cause.** There were two. A history of rows doubled when it was full, so at a start each replica guessed whether to leave its histories room to grow.
And each row in memory has a checksum of 8 bytes, which is freed with it but was counted as memory that must stay. A restart loads the evicted rows again.
Here they were 37 million rows of 4 bytes, so their checksums were the 250 MiB.

**Fix.** Histories [grow in pages](../pages.md), and the guesses are gone. We expected that to be enough, but the test still failed. The checksums now count as the rows do:
as free for writes, and against the rows' own share.

**Test.** `test_a_restart_of_several_partitions_takes_no_room_from_writes`, in `python/tests/regressions/test_row_versions.py`.

**Cost.** See [pages](../pages.md#what-it-costs).
