# Hot rows in the GPU's memory

**The problem.** A batch of 256 floats is 360 MB, which the host assembles and then copies to the GPU, although the GPU has seen many of those rows before. A prototype that left out the host's copy was 2.26 times as fast.

**The decision.** With `device_cache_bytes=`, PyTorch holds a table of rows on the device, and the client's usual caches hold its tags. A batch is the distinct rows that the table lacks, and some indexes. Four indexed copies make `x`.

**The result. It has not run on a GPU,** since none could be had, so it is off by default. On the CPU the same code gives the plain loader's batches, with times, types and writes. This is what it does to the client on M with 256 floats, in one run of
`benchmarks/training/device_cache_host.py`, with no writes, no TLS and no cache on the host:

| the cache, as a share of all rows | none | 2% | 20% | 110% |
| --- | --- | --- | --- | --- |
| rows that are neither fetched nor copied | 0 | 21% | 54% | 99% |
| the client's CPU ms a batch, over sockets | 89 | 93 | 68 | 51 |
| the same, on the server's host | 19 | 29 | 39 | 48 |

The servers save that share of [their 45 ms or more](row-path.md) too, which the table leaves out. So a small cache saves bytes and no CPU. A hit in a large one costs 85 ns, which is more than we expected.
It touches three scattered lines, for the tag, the id and the slot's state, and the last is on small pages. Putting them in one is the next step.

## Keeping it exact

On the host a hit is copied at once, and then checked. A device copies when the trainer takes the batch. Until then other batches evict rows, and the batch itself may be thrown away.

| option | why, or why not |
| --- | --- |
| A second cache, in Python. | It would repeat the invalidations and the ranking, on the trainer's thread. |
| The table is a ring, and the host's cache holds positions in it. | Each turn of the ring would lose the hottest rows. |
| New rows wait in a queue that every batch drains. | Nothing is ever lost, but the rows are sent twice, or dropped batches stay alive. |
| Each slot counts the batches that use it. | Counting down is a second pass over the hits. |
| Each slot notes when it was last read, and stays while a batch from then is out. | **Kept.** If a batch that was to fill a slot is dropped, the next one that fetches the row fills it. |

Only the last was built. All copies go on one stream, so a slot is free as soon as they are queued, and no CUDA event is needed. `crates/cache/tests/device.rs` takes and drops batches in random order, and fails if any of those rules is removed.

As of a time, only [hot rows](hot-rows.md) are deduplicated, so a cold row that a batch has twice may be sent twice.

## More batches in flight

A loader fetched at most 8 batches ahead, which by arithmetic held one trainer to 52 a second at 256 floats under TLS. Now only its cores, its memory and the limit of 64 count.
With that alone, a loader on a slow cluster would grow its queue until every batch was stale. So beyond 8 it grows only while batches take under a second. The gain was not measured.
