# The speed of draws from sealed lists

**The problem.** [Sealing](sealed-lists.md) must not slow a graph that fits in memory, and draws and searches by time were over a third of a timed batch's CPU.
We hoped that segments would be faster: a pick's attributes lie beside it, and a search begins within one segment.

**The result.** They are faster for long lists as of a time, and slower for short lists and for reads without a time. We missed the gain that we had hoped for.

These are CPU ns a node for a fanout of 5, from `cargo bench --bench kernels -- sealed` on a busy virtual Xeon. Builds ran side by side, and differences of 3% are noise.
"M" has 40 entries a list and a window of half its history. "H" has 2,100, and a window of 7 days in 180.

| | M | M, newest graph | H | H, newest graph |
| --- | --- | --- | --- | --- |
| stripes, as they were | 303 | 195 | 434 | 220 |
| sealed, first version (90804c53) | 379 | 407 | 425 | 405 |
| searches without branches, one entry for a far guess, and remembered starts of the window | 351 | 345 | 357 | 320 |
| a loop for each column of the answer | 343 | 311 | 332 | 285 |
| prefetching to the second cache | 4% less | 2% less | 6% less | the same |
| prefetching the ids of nodes with nothing sealed, which had been forgotten | 8% less | 7% less | the same | the same |
| **sealed, now,** with the shorter segments | **328** | **326** | **325** | **305** |
| stripes, now | 280 | 185 | 398 | 218 |

The three changes of the third row were not measured apart. The remembered starts affect only the newest graph, for which they also save a read of the disk.

On a real server with a fifth of timed M, the fourth row's lists took the same CPU as the old stripes, measured against the rows' work in the same profile.

## The roofline

A node needs about 14 cache lines: two of the index and id, seven for two searches, and five picks. At 10 ns each that is 140 ns, so we are at 0.43 of it.
We had guessed that those misses were the cost. Cachegrind then counted about 2,000 instructions a node, for stripes and segments alike, which at this machine's rate is all of the time.
A step of a search takes 160, and reading a pick took 100 before the columns had their own loops. The next thing to try is to take eight searches' steps in vector registers, with gathers.

## What gained nothing

| tried | result |
| --- | --- |
| Steps of 15 or 31 entries, with three prefetches | A quarter to two thirds slower. |
| Steps of 7, or of 13 with four prefetches | Within the noise. |
| One entry for a guess that may be off by 4, and not 8 | The same. Never reading just one costs stripes with long lists a tenth. |
| Blocks of 64 nodes, to stay in the first cache | A tenth slower on M. |
| Working out the next guess only for searches that go on | The same. |
| A separate loop for lists with nothing sealed; `extend` in place of `push` | The same. |

## All of timed M

On a machine of its own, with `targets.sh` and in turn, 92b43ea9 made 41.7, 50.9 and 50.8 batches a second on the same host, and 0a047371 made 60.7, 57.9 and 64.9. **That is 0.84, a regression.** Under TLS it was 1.01.

On another such machine, 92b43ea9 made 58.6 and 59.6, and the same code with sealing turned off made 68.7 and 58.5. The last of those runs waited most for its host's CPUs.
In their profiles, the two largest functions for rows had 20.9% of all CPU with sealing and 22.5% without. So sealing costs about 7%, and the rest of the regression is noise or unexplained.

About half of the 7% is upkeep, which we had not thought of: 8.4 and 9.1% of the CPU, against 4.5 and 6.6. Checking stripes in memory took 2.4%, probably because each step checks whole stripes and their tails twice,
however few lists its shelf has. Sealing all of a stripe's shelves in one step should save most of that.
