# A read that waited for disks timed out, and did not say why

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** An independent audit gave three servers too little memory for their rows, and disks of 1,000 reads a second. A read of all 200,000 rows failed with "no majority", while every server ran.
After [a first fix](short_of_memory_reads_fail.md), the audit's script still failed in two runs of five with a release build. The read timed out, and the error named neither memory nor the disk.

**Cause.** Three things depend on a server's knowing that it reads rows from disk: its clients sort the rows that they ask for, it fetches neighboring rows with one direct read, and a timeout names it.
But the server judged that by whether its memory for rows was fifteen sixteenths full. That memory's limit is worked out twice a second. A small rise after an eviction made the server think that all was well,
with most of its rows on disk. So it made a read for each page, and told its clients nothing. Each disk served 4,900 reads before the deadline, where about 220 would have done.
Raising the servers' limit on memory after the shortage had the same effect, and three reads in a row failed.

**Fix.** A replica remembers that it has evicted rows, until a sample of 2,048 nodes finds none whose newest row is only on disk (`graph/src/rows/residency.rs`). Its reads and its reports go by that.
The error now says that a server "has run short of memory, and reads rows from disk".

With a release build, the script passed twelve times in a row, and its read took 0.2 to 0.3 s, at a load of about 100 on 32 cores. So it did with the limit raised again.
With disks of 20 reads a second the read timed out, and the error named all three servers.

**Test.** In `python/tests/regressions/test_readers.py`, `test_evicted_rows_are_read_together_when_there_is_room_again` counted no direct read without the fix, and `test_a_wait_for_evicted_rows_names_the_disks_when_there_is_room_again`
failed too. `test_a_read_that_waits_too_long_for_disks_says_so` is from the first fix. In `crates/graph/tests/graph/row_memory.rs`, `a_replica_says_that_it_has_evicted_rows_until_they_are_back` also checks that the state ends.

**Cost.** After a shortage, clients go on sorting each batch's nodes, and the server goes on bypassing the page cache, until nearly all evicted rows have been read again or the server restarts. Meanwhile a replica looks at its sample twice a second.

**What was ruled out.** [The turns at a slow disk](batch_fails_on_a_slow_disk_while_memory_is_short.md) were not the cause, and are unchanged. Nor was a report missing, since every read begins with a look-up, whose replies end with one.

**What remains.** By reading, a timeout does not name the disk in two cases: if the shortage begins during the read's last round of calls, and if a server that has just started is still loading its rows. [A later fix](timeout_does_not_name_a_loading_disk.md) deals with those.

**Review.** An independent review of the first fix read batches of 100,000 rows from three servers of 300 MiB, while a writer replaced every row and servers were paused and squeezed. No row was wrong, and no server died.
A tester who had not seen the second fix read it, and then lowered and raised three servers' limits every five seconds, and restarted one, while rows were being replaced. All 445 reads of 20,000 rows succeeded
and matched their epochs. The disk was not slowed in that run.
