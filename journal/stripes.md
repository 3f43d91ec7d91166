# Lists in stripes

**The problem.** A replica had one base and one delta, and a fold rewrote the whole base. At production size that rewrote each entry 70 to 140 times, needed room for a second copy of
everything, and held up checkpoints meanwhile. A list stopped all three replicas at 2^32 entries. There was nowhere to put a time or an attribute, and nothing ever left.

**The decision.** The same two pieces for each list, but for one *stripe* of about 32 MiB at a time. Times and edge data are columns beside the neighbors. Stripes are read into the server's own memory and checked once.

**The result.** On a partition of 1.25 billion entries, 13.0 to 13.5 entries are rewritten for each new one, and compaction moves the p99 of a read by 1% at most ([benchmarks/lasting](../benchmarks/lasting)).
[benchmarks/lasting](../benchmarks/lasting) has a window that turns over 24 times on M, and the speed of windowed and aged graphs. The price is that the lists must fit in memory.

## Options

Only the last was built. The others were reasoned about.

| | why not |
| --- | --- |
| Fold the whole base, less often | The delta is then a large share of memory, and a restart replays all of it. |
| Runs by time, as in a log-structured tree | Expiry would be free, but every draw needs the degree, and so would visit every run. |
| A stripe for each remainder of the row | The stripes are equal, but their number is fixed for ever, and the hot rows of an import no longer share cache lines. |
| **Ranges of rows that split and join** | |

A range needs a way from a row to its stripe, in the inner loop of every draw. The import numbers rows by falling degree, so the first hundredth of the rows may have a fifth of the entries, and ranges of equal width do not work.
We bucket a row as a floating-point number is bucketed, by its exponent and six more bits. That is 1,728 buckets for 32 bits, one shift and one load from a table of 3 KB, and the largest hubs can each have a stripe to themselves.

## When to merge

We first meant to merge each stripe when a sixteenth of it was new. But all stripes share one log, so a quiet stripe would keep the log from being cut, and a restart would read all of it.
So stripes simply take turns, and one that has nothing new gives up its turn without writing. A round lasts while a fourteenth of the partition is written, which bounds the rewriting, the tails and the log all at once.
Each turn waits for its share of the round, or all stripes would be merged back to back and memory would saw up and down as before.

If merges fall three rounds behind, as when a replica catches up, the thread that applies epochs takes a step itself. It does the same before a tail would run out of its 24 bits of epochs. So no accepted write meets a limit.

## Looking back

Ticks, which numbered the readable epochs, are gone. A stripe keeps four bytes for each entry that was written in the retention time, and a degree for each pin after which the list grew. That is half of what marks took when nearly every
entry has an epoch of its own.

With a window, each readable epoch holds one range of a list, and a merge keeps the union of the ranges. The obvious rule, to keep everything since the oldest pin's horizon, would make a forgotten pin cost the whole history.
Dropping the middle is safe because positions in a draw count from the start of the range, and an entry that is kept for a pin is outside every later window by its time.

## Finding a time

A draw over a range of times makes two searches, and a hub of five million entries must cost about what one of five thousand does. Halving takes 22 dependent misses against 12. So a step guesses the place from the times at both ends and reads a whole
cache line, which takes about four steps when times are even. After four guesses every second step halves, which keeps O(log degree) for any times. Thirty-two lists take their steps in turn, so that the misses overlap.

## A window that costs little to read

The main job on a windowed graph made two thirds of a plain graph's batches. A profile of M had three causes of about equal size: the search for the window's start in every list, a second cache miss for each sampled entry's time, and
carrying the times to the trainer together with compaction. The figures below are shares of a profile, in units in which a whole plain batch is 200 ([profiles](../benchmarks/lasting/window/profiles.txt)). They are hints from single runs on two machines, and [the benchmark](../benchmarks/lasting#windowed-and-aged-graphs-beside-a-young-one) has the result.

| finding the window's start | |
| --- | --- |
| Search every list, as before | 22, and more in prefetches |
| The applier counts each list's expired entries (reasoned about) | It needs all of a stripe's entries in order of time, which is a sort in every merge, and readers of older epochs would still search. |
| Guess the place from the stripe's range of times (reasoned about) | It saves a step or two for a hub, nothing for a short list, and nothing if times are uneven. |
| Readers remember what they found, in an array of its own | 4, and a cache miss for each node |
| The same, beside the list's start | 3 |
| **The same, and a search begins at the place that is out of date** | Not profiled by itself. |

What a reader leaves is one word: a count, and the coarse times on either side. It proves itself for any horizon between those times, so it needs no epoch, no lock and no upkeep. At the benchmark's pace a window turns over in eight minutes,
and we estimate that a quarter of the look-ups still search. With a window of days hardly any would.

| reading a sampled entry and its time | |
| --- | --- |
| A plain graph, for comparison | 12 |
| A column of times, as before | 27, and more in prefetches |
| Both in one word, if they fit (reasoned about) | The search would not change, but microseconds or wide handles do not fit. |
| Side by side, in one loop that prefetches both ends of an entry | 19 |
| The same, with one prefetch | 18 |
| A loop that only fetches, and then one that reads | 14 |
| **The plain graph's loop, and then one for the times** | 14 |

The last four ran in one server, which chose among them at random for each block. The files did not change: they are interleaved as they are loaded. Two ideas for aged graphs gained nothing in the same run. A loop that only fetches
took 13 for plain entries against 12, and prefetching the spines of long tails took 0.9 against 0.7.

**What is left.** Times travel as 8 bytes each, so a batch on the same host moves 12 MB and not 7. That is about 11 of the 200. Sending them as 4 would save about 3, and only for units as coarse as milliseconds, so we did not add a second format.
Compaction also rewrites three times the bytes, since an entry on disk is 12 bytes and not 4.

## What an aged graph costs

After twice its edges had been written, M kept only 68% to 93% of a young graph's nodes a second. We guessed at work left over from the writes, long tails, long histories of rows, rows scattered over memory, and written nodes.
We first profiled it on a busy machine whose disk was too small for it, so M's data were in memory, and only smaller graphs were on disk ([profiles](../benchmarks/lasting/window/aged-profiles.txt)).
The figures are from single runs, in units in which a whole batch is 340 to 420.

| | young | aged | |
| --- | --- | --- | --- |
| reading sampled entries | 20 to 23 | 29 to 44 | The lists are three times as long, so fewer samples share a cache line, and more of them are in tails. |
| compaction and scrubbing | 3 | 7 to 17 | A young graph is measured before most of that work first falls due. |
| finding and copying rows | 90 to 96 | 81 to 86 | Scattered rows cost nothing that we could see. Nearly nine tenths of a server's private memory was on huge pages. |
| rows rewritten since the reader's epoch | 3 to 8 | 3 to 7 | This follows how far readers lag, more than the length of a history. |

Up to a quarter of the time for reading entries was one instruction, the load from a long tail's *spine*, which says where its blocks are. The same load was over half of the time for an append.
Prefetching spines had [gained nothing](#a-window-that-costs-little-to-read) in an earlier trial.

| change, on half of M | before | after |
| --- | --- | --- |
| **Prefetch each long tail's spine once, when its list is found** | 6.3 in that load | 0.6, and 2 more in prefetches |
| **The same in the appender** | 5.1 | 2.8 |
| **A sample from a tail reads the stripe's first entry as its stand-in,** and not the one after its list | 32.7 for reading entries | 31.0, which is within the noise |
| **Search a node's versions back from the newest,** and not from the middle | 6.5 | 5.3, which is within the noise |
| Merge sooner, so that tails are shorter (reasoned about) | | A partition of M's size would rewrite three times as much, and the disk already limits a burst of writes. |
| Put a stripe's small tables on huge pages (reasoned about) | | It would add up to a fifth to each stripe's memory. |

Together that is about 2% of a batch. What is left of reading entries waits for the cache and the TLB, in a loop that does nothing else.

We then alternated the two versions on M, on a quiet machine with a real disk ([aged.csv](../benchmarks/lasting/window/aged.csv)). The aged graph's median rose from 30.5 to 32.8 million nodes a second,
and the young graph's went from 41.7 to 42.3. That is more than the profiles predicted, so some of it may be the machine's drift. **It is still only 78%, and the servers' extra work does not explain most of that.**

| percent of the 16 cores, medians | young | aged, before | aged, after |
| --- | --- | --- | --- |
| reading entries, and prefetching | 10.2 | 13.3 | 13.1 |
| the servers' runtimes, which apply writes | 7.5 | 10.7 | 9.4 |
| compaction and scrubbing | 0.4 | 2.0 | 1.6 |
| the trainers | 28.4 | 24.9 | 27.0 |

The trainers do about the same work for a node in both cases, and their share fell by only a twentieth. But a node cost them 125 to 136 ns of CPU on the aged graph, against 96 and 107 in the two fast young runs and 148 in the slow one.
So most of the loss is that all code runs more slowly, even in other processes. We do not know why. The servers' larger data may crowd the shared cache, or the burst may leave the machine's memory fragmented, or its host slower.
A young run made just after an aged cluster's burst, with that cluster idle, would tell the first from the others.

## Checked once, and the price

A line used to carry its own checksum, because the kernel might read a mapped page again at any time. In the server's own memory, an entry takes 4 bytes in place of 4.6, and a draw checks nothing. The handler for lost pages and the
hand-written CRC went too. But a server whose lists do not fit is now killed, where it used to be slow. With 256 floats a node the lists and their tables are a sixth of the data, so that is rare. With 64 floats, or with wide edge data, it is not.
Paging the `edge-data` and `neighbors` columns as rows are paged is the next step.

## What went wrong

- **A wrong draw, with `--repeats merge`.** A stripe's tails have a set of their entries, in 16 pieces. Each appender chose the piece with a hasher of its own, and after a merge the sets moved from one appender to another. So an entry that was
  applied *during* a merge could be admitted again. The model test of random histories never applies during a merge, and the concurrent test failed only once. Our stress loop ran a thousand times without it, because the build that it used
  had lost the hasher for another reason. We found it by replaying the test's fixed data: the wrong batch was exactly the draw for a degree of 210 in place of 209. There is now a test that fails every time.
- **Opening on one thread** took 16 to 19 s for the large partition on a busy machine, most of it page faults. Stripes now load and replay on up to eight threads.
- **The first draw kernel was slower than the one it replaced,** though it checked nothing. In a profile of the main job, draws went from 0.85 to 1.8 times the cost of gathering rows, and the kernel was rewritten. [read-kernels.md](read-kernels.md) has the kernels.

## How types and erasure will fit

**Edge types.** A typed draw takes so many neighbors of each type, so each type needs a list of its own. That is one `Lists` for each edge type over the same slots, with its own attributes, window and stripes, all taking turns in one round.
The manifest's one list of stripes becomes one for each type, and a record of the log names the type of each run of entries. A draw's key gains the type.

**Node types** differ in the width of their rows and may reuse ids. The simplest fit is that a partition holds one type, so that a handle tells the type as it tells the owner, and the directory is keyed by type and id.

**Erasing an account** has three parts. The node ends as an idle one does, but by a write: its life gains an epoch of death, and the catalog treats the id as it treats a birth. Its row versions are forgotten as an idle node's are.
The hard part is its entries in its neighbors' lists, since removing one shifts the positions that every later draw uses. The gateway knows those lists from the account's own, if the graph is undirected. It sends each a *tombstone* with the epoch. A list with
tombstones, which is rare, draws over its length less their number and skips them, until a merge leaves them out. Pins from before the erasure would keep the data, so an erasure with a legal deadline must be able to break them.
