# Reading history from disk

**The problem.** On a cut-down H, shuffled times gave 0.2 batches a second, and reads missed their deadline of 30 s. Once lists were on disk too, slices with a window of 30 days gave no batch at all.

**The roofline.** This machine's disk, which others were using, did 120,000 to 160,000 random reads of 4 KiB a second. One process got 66,000 of 16 KiB, 21,000 of 64 KiB, and at most 1.7 GB/s.
A shuffled batch of 15/10 has 119,000 rows and about as many pages of lists, so the limit is about one a second.

## The design

- Rows and pages share one reader, which sorts a block's misses, joins neighbors, and submits them together. At most one wave for each core is under way, and callers take turns.
- A thread that waits for the disk is replaced in the pool, so reads from memory do not queue behind it.
- Draws go to a partition's keeper, as rows do. A call that a hedge has relieved is cancelled.
- Memory goes to the newest rows, then to the lists that readers of the newest graph use, then to the slice, and then by demand.

## What was wrong, in the order found

These are half of H, on a machine with a load of 120 to 300. The counts mean more than the speeds. Builds took minutes, so changes were measured in groups, and the last column has what is known of each by itself.

| memory | 30-day slices: batches/s, reads each, failed | shuffled: the same | changes |
| --- | --- | --- | --- |
| 560 MiB | 0, none, 11 | 0.20, 136,000, 3 | |
| 560 MiB | 0.8, 16,800, 0 | 0.32, 36,000, 0 | **Draws are sent in the order of their handles.** By estimate a hop had read each page a dozen times, since the cache was smaller than the slice. **Chunks of fanout 10 fit their reservation.** They had been drawn twice. **Patience follows the disks.** |
| 500 MiB | 3.3, 4,400, 0 | 0.80, 90,000, 0 | **Reads are joined over gaps of 8 KiB, not 32.** Any saturated disk had counted as one with a quota, and a batch read 3 GB. It now reads 0.9. **Unsealed old versions give way:** the newest rows' claim fell from 155 MiB to 69. **Evicted pages' buffers are used again.** |

On the whole of H:

| what | how it showed | gain |
| --- | --- | --- |
| A server read its free memory and then its own size. An eviction in between looked like another program growing, and it dropped everything. | 320 MiB were suddenly promised. | It did not recur. |
| Segments of the longest lists were at least 16 MB, and so spanned months. | A 7-day slice of half of H wanted 182 MiB. | At 4 MB, all of H wants about as much. |
| Evicted segments that slow readers still held counted as someone else's memory, so more were evicted. | The budget fell by 130 MiB for 12 s. | The dip became about 40. |
| A row that a batch named 200 times took 200 free frames when it missed, and loading ahead then found none and gave up. Sorting had made this worse. | 10,000 reads a second on a server whose slice fitted | 900 a second. Slices of 7 days went from 14 batches/s to 28, and from 1,500 reads each to 165. |
| Calls at a disk were hedged for their deadline. | 0.8 hedges a batch | 0.6, within the noise |

## On a machine of its own

These runs of all of H lasted 14 s each, with a trace of the budget. Their batches were not checked. The machine's 32 cores waited for their host for a third of the time that they wanted to run.

| run | batches/s | reads/s | what the trace showed |
| --- | --- | --- | --- |
| 7-day slices | 28.2 | 28,000 | Each keeper had its whole slice in memory. The other replicas were being read too, and had none. |
| the same, without the first two changes below | 26.7 | 32,000 | |
| the newest graph | 30.5 | 3,500 | Each server held the newest lists of all three partitions, 258 MiB, though it was the keeper of one. |
| the same, beside a paced reader | 29.9 | 20,000 | |
| shuffled times, straight afterwards | under 0.1 | 35,000, where the disk did 162,000 | Those lists still held all the memory. A third of the CPU went on switching threads, and a seventh on interrupting other cores. |

| change | why | its gain by itself |
| --- | --- | --- |
| History gives way to passing buffers only slowly. | The budget followed every buffer. | With the next, 6% in one pair, which is within the noise. |
| Pages reuse the memory of earlier calls. | Each freed page was a call to the kernel. | 35,000 reads/s on 6.1 cores, against 21,000 on 10.5. |
| A keeper may be silent for as long as a peer's disk would take. | A hedge of milliseconds cost thousands of reads. | Not measured. |
| Stray reads claim no memory for the newest lists, and a claim ends half a minute after its reader. | It had lasted over three minutes. | Not measured. |
| One delay halves the waves once, and a fast disk's never fall under 64 reads. | Every wave under way halved them, which by our reading left single reads. | Not measured. |
| The allocator keeps freed memory for 200 ms while history fills a server. | It gave back every buffer at once. | Not measured. |

Joining reads over 2 KiB in place of 8, and reading one page ahead in place of four, were tried during the collapse, and so showed nothing.

`shoal plan` had counted each read as one of 4 KiB. By the roofline above, a read costs as much as 6.7 KB, and a shuffled batch's average 7.5 KB. So the plan now counts bytes too.
It follows that such a batch can reach only about three quarters of the disk's rate for 4 KiB.

Each run of the benchmark used to begin its times where the import ended. So the writes of later runs were all late, and stayed in memory with the clock's time. They now go on from the clock.

## Not chosen

| option | why not |
| --- | --- |
| Loading no unsealed old version at a restart | A slice needs those of quiet nodes, so it was no longer loaded ahead. |
| Sorting a piece on the server | *Reasoned about.* Chunks are answered in order, so it would have to hold the whole answer. |
| Hits of `c^0.38` in `shoal plan`, for a cache of a share `c` | That is an ideal cache. Plain `c` predicted 124,000 reads on H, and there were 118,000 to 121,000. |

## Left to do

- When batches take over half of their timeout, keepers are still avoided after a hedge, and one server then reads for several partitions.
- A segment is loaded whole or not at all. A slice that needs a tenth more than there is can lose two thirds of its speed.
- An import seals before it sends, but counts versions in 32 bits. The first mending of a replica reads all of it once. Nothing has been run at terabytes.
