# The status was healthy while large writes were refused for lack of memory

**Status:** fixed

**Found by.** An independent audit of the promises.

**How it showed.** In an independent audit, servers of 500 MiB refused large writes while the status said that all reads and writes work. In an idle cluster, one write of 8 MB was refused 13 times in 20 s, with
"the memory is nearly full" and "see `shoal status`". The status was `healthy` after 12 of those refusals. A feed that repeats such a write is stuck, and nothing alerts its operator. Nothing is lost.

**Cause.** A write is refused if the reserve and its own need do not fit, and the status looked only at the reserve and a quarter more. So did the thorough compaction that frees what has expired, which therefore did not run for such a writer.

**Fix.** A server remembers for ten seconds that it has refused a write because its graphs have the memory (`Headroom::note_refusal`), and that counts as a shortage. A write that could never fit does not count.

**Test.** `python/tests/regressions/test_reclaiming.py::test_the_status_shows_that_a_large_write_finds_no_memory`, in which the status had no problem to report. It replaces the script, which often failed to fill the memory at all.
`headroom/promise.rs` has a unit test of the ten seconds.

**Cost.** Behavior: after one such refusal the status is not `healthy`, and `shoal_memory_full` is 1, for ten seconds, even if smaller writes commit. [The disk has the same rule](healthy_while_large_writes_find_no_disk.md).

**Review.** An independent review filled servers with seven kinds of large write, and the status was healthy after none of 42 refusals. With five servers it found that a write could fail on
[one gateway's word](one_full_gateway_refuses_for_all.md), while the status was `DEGRADED`, which says that all writes work. And large writes that only kept each other out did not show, as [they now do](large_writes_stay_in_doubt.md). A second reader saw the test fail without the fix, and found it stricter than the script that it replaces, though it has one server and not three.
