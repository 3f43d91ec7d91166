# What a graph with times spends on its writes

**The problem.** Timed batches on one host had fallen to 0.84 of `0a047371`, and [the draws](sealed-draws.md) explained little of it.
A profile by thread showed where the cores went. Compaction took 1.8 of them and the servers' runtimes 1.2, whatever the rate of batches. Without times, both together take about 1.

**The decision.** Make sealing and merging cost in proportion to the entries that they move, and let the larger writes of such a graph share their calls.

**The result.** Upkeep takes 36% less than at `77ff45b1`, and **still half as much again as `0a047371`,** which seals nothing. **No gain in [batches a second](../benchmarks/one-machine) has been shown:** see [the end of the next page](memory-roofline.md#the-result).

## Upkeep

A benchmark's run is shorter than a round of compaction, so a change that only put work off would look like a gain there. These are CPU seconds of the upkeep threads in 238 s of writes,
for one replica with the shape of timed M's and rows of 8 floats. The builds ran side by side on a busy Xeon, once for each row.

| | `0a047371` | `77ff45b1` | changed | over `77ff45b1` |
| --- | --- | --- | --- | --- |
| the first four changes below | 15.6 | 31.1 | 25.9 | 0.83 |
| all of them | 12.3 | 28.6 | 18.2 | 0.64 |

| change | what was wrong | its own part, by symbol |
| --- | --- | --- |
| The tails have a checksum for each of the first shelves. | Sealing eight hubs checked the tails of 600,000 lists, twice. | Not measured alone. |
| Loops over tails prefetch them. | Each list waited twice for memory. | Not measured alone. |
| A merge that frees sealed copies counts its lists as a cost. | A nearly empty stripe was merged after every sealing. | Not measured alone. |
| A round is longer by six entries for each sealed list. | Sealed entries had left the partition's size, so rounds came several times as often. | With the three above, checks fell from 6.5 s to 3.0. |
| Sealing remembers each epoch's clock. | It searched a persistent vector twice for each entry. | That search had taken 5.3 s. |

The longer rounds cost memory: the tails of a small partition may again hold 64 MiB of entries, as they could before lists were sealed.

**Our wrong guess.** In a profile of 8 s the checks were a third of the upkeep, so we expected the first four changes to halve it. Only the long run showed the search for clocks, which grows with the retained epochs.

What is left is mostly that an entry is copied into a stripe and then into a segment, with two checks each time, and the scrub of memory. That visits sealed rows in the order of a hash table, and would be cheaper in the order of their frames. Not tried.

## Writes that missed their rounds

On Zen 3 the runtimes took 1.1 cores on M, 1.8 with 256 floats and 2.2 with times, and wake-ups doubled in both. A store of over 64 KiB did not wait for [a round](write-cost.md),
and by our arithmetic those two workloads send each server 70 to 90 KiB. The limit is now 256 KiB. Such a store still reserves its memory. This was not measured alone, and a write may now wait up to 30 ms longer.

Once most lists of a stripe are sealed, finding one takes two more misses, which the appender did not prefetch. It does now. On the Xeon that gained nothing: 0.096 cores before and after.

## Handshakes

A hedge that wins closes a connection, so a loaded cluster keeps making handshakes. The default key of `rcgen` is P-384, for which *ring* has only generic code.
Its multiplications alone took 0.9 to 3.5 ms of a batch. `shoal keys` now makes P-256 keys, which match the strength of the cipher. Existing keys work as before.
