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
