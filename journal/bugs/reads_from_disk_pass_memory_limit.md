# Reads took memory that nothing counted

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** 128 trainers read rows from disk at one moment, and a server passed its limit of 400 MiB by half.

**Cause.** Each call read up to 4 MiB of rows ahead into a buffer that was not in its reservation, and each thread kept 2 MiB for direct reads. Large samples had the same fault in two other forms. They could take a quarter of the
memory, where rows leave only a tenth free. And a thread kept the buffers of its last sample's attributes, whatever their size.

**Fix.** A call reads 256 KiB of rows at a time, as it reaches them, and its reservation includes that and the buffer of its direct reads. Those buffers are pooled, so there are no more than were used at once. Calls keep their
sixteenth of the memory, which needs no promise, so that reads go on when memory is full. Whatever does not fit there gets a promise from [the budget](../budget.md), which evicts rows for it. A thread keeps at most 2 MiB between samples.
The shares follow the limit if it changes while the server runs.
In the script the server now goes from 241 to 270 MiB.

**Test.** python/tests/regressions/test_readers.py::test_a_crowd_that_reads_rows_from_disk_stays_within_the_limit, in which the server reached 660 MiB under a limit of 400. Also `what_does_not_fit_in_the_share_of_calls_is_promised_by_the_budget` in `reads/admission.rs`.

**Cost.** A call for many rows reserves about 1.2 MiB and not 0.25, so a small server runs fewer at once: 20 with 400 MiB, and 800 with 16 GiB. A large sample's room grows twofold at each try and not eightfold, so that it fits on a
nearly full server, and more tries are thrown away.

**Review.** An independent review read batches of 100,000 rows from three servers of 300 MiB, over TCP and in shared memory, while a writer replaced every row and servers were paused and squeezed. No row was wrong, and no server died.
It read the joining of disk reads and found no fault. It did not repeat the script. [A large batch could still starve](batch_fails_on_a_slow_disk_while_memory_is_short.md) beside other readers of a slow disk.
