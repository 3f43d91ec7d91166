# What a graph with times spends on its upkeep

**The problem.** Timed batches on one host had fallen to 0.84 of `0a047371`, and [the draws](sealed-draws.md) explained little of it.
A profile by thread showed compaction taking 1.8 cores, whatever the rate of batches. `Tails::is_intact` alone took 6 to 10% of the servers' time.

**The decision.** Make sealing and merging cost in proportion to the entries that they move.

**The result.** Upkeep takes 36% less than at `77ff45b1`, and still half as much again as at `0a047371`, which seals nothing. Under U8 it is now 6 to 17 ms of a batch's 670 to 760, and the check of the tails is 1.3 ([serving-u](serving-u.md)).

## Upkeep

These changes were first made and measured in `76a730e9`, and **the table was not measured again** when they were carried over.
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

## Left out

`76a730e9` also let a store of up to 256 KiB wait for [a round](write-cost.md), in place of 64 KiB. That was never measured alone, and would add up to 30 ms to timed writes, which are [too slow already](serving-u.md#what-stands-in-the-way). It was [taken later](cheap-writes.md#the-servers-made-the-stream-late), and made them quicker.

## Handshakes

A hedge that wins closes a connection, so a loaded cluster keeps making handshakes. The default key of `rcgen` is P-384, for which *ring* has only generic code.
Its multiplications alone took 0.9 to 3.5 ms of a batch. `shoal keys` now makes P-256 keys, which match the strength of the cipher. Existing keys work as before.
