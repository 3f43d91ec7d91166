# On one machine, a batch is bound by memory

**The problem.** M on 16 cores was to make 1.4 times the batches of `aad1a64`, with rows and lists no longer checksummed on every read.

**The decision.** Servers still gather rows into the trainer's array. A row now goes from where it lies to the array or the socket in one pass.

**The result.** A miss. In three alternating, checked runs, `ad614cf` made a median of 132 batches/s with same-host reads against 140, which is within
the noise. Over sockets it made 95.1 against 98.5, and was slower in every round (runs: `git show f4dec0a:benchmarks/read-cpu/README.md`). Three earlier, unchecked
comparisons gave 118 against 132, 146 against 118, and 99 against 108 on the same host, and 81 against 93, 88 against 95, and 70 against 88 over sockets.

## Why the checksums' time did not come back

When they went, loops that had not changed became slower: labelling, the digest and the draws. A probe (`git show f4dec0a:benchmarks/read-cpu/memory.c`) suggests why.
On 16 cores of Zen 3, memory moves about 105 GB/s in all. In ns for a row of 256 bytes:

| | 1 thread | 16 threads |
| --- | --- | --- |
| reading a matrix, as the digest does | 16 | 40 |
| **gathering piece by piece, as servers do** | 51 | 101 |
| gathering in the matrix's order, as a trainer that mapped the servers' memory would | 70 | 106 |
| with non-temporal prefetches; from sorted pieces; from one replica | 48; 49; 58 | 95; 96; 94 |
| with plain stores | 64 | 149 |
| one random cache line | 13 | 21 |

So gathering a batch takes 35 ms and its digest 14, whoever does it, and the target leaves about 80 for everything. A trainer that read the servers'
memory itself would gain nothing, so that was not built. The machine has no hardware counters, so this reading is not confirmed.

The profile of same-host reads, before the draw was tightened, as shares of the cores:

| copying rows | drawing | labelling | finding rows | the digest | the rest, with the writes |
| --- | --- | --- | --- | --- | --- |
| 23% | 24% | 12% | 8% | 8% | 25% |

Its labelling is the slower design below. Over sockets, the kernel's two copies take 11% of the cores where they took 7%. [The pool of read threads](read-pool.md) caused that.

## What was tried

| design | result |
| --- | --- |
| Labelling each partition's neighbors by themselves, in a table that fits the cache (`c7f9b94`) | It took 1.8 times the digest's share of the cores, where one table took 1.3. Its three passes cost more than its misses saved. `7ec5796` removes it. |
| **Fewer instructions in the draw** (`22c5f3c`): no branch on the tail, and bit sets for repeats | On one thread, 2.2 times plain arrays after 40 s of writes, where it had been 2.4 to 2.5. Kept. |
| Prefetching the next rows' index entries while copying | 33 ns a row on one thread, with it and without. |
| Non-temporal prefetches, a pool of three threads, slices of 20 ms, other niceness, socket buffers of 64 KiB | None was better than the default. These were single runs on a cluster that aged between them, behind switches that were not committed. |

We guessed that the host had turned off speculative store bypass, which would explain slow simple loops. A probe on Zen 5 showed no sign of that.

## Not tried

A row's id and address lie in an index, which is one more random line for each row. Receiving wide rows straight into the matrix with `readv` would
save the trainer a copy, but not under TLS.
