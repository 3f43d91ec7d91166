# Fewer bytes for a batch of 8-bit rows

**The problem.** On 64 small machines, two thirds of the busy time went to moving a batch's 234 MB, at about 7 ns of CPU a byte. [Packing](packing.md) does nothing for rows like embeddings, which have no usual values.

**The decision.** Rows of `float8_e4m3fn` get a short code for their exponents. The numbers of subgraphs in a request are packed. A call's packets are filled. [The cache](room-for-past-rows.md) is the other half of this work.

**The result.** The code saves 17% of the rows' bytes, and with the rest a batch has 18 to 21% fewer. Through a link of 4 Gbit/s that gave 1.2 times the batches. **On one machine it gains no CPU that we could measure,** where we had hoped for 40 ms.

## Where the bytes were

This is U8 on 600,000 nodes and 8 servers, without writes, counted in the client by kind of call. A reply's columns are divided by their widths.

| MB a batch | before | what its entropy allows |
| --- | --- | --- |
| rows | 167.4 | 135.6, since a bell curve has 6.5 bits a value |
| their ids | 6.9 | The same. They are scrambled over 63 bits. |
| edges' attributes | 9.6 | 9.3 |
| edges' times | 4.8 | about 4.4 |
| neighbors and their counts | 3.7 | about 3 |
| requests for rows; for draws | 3.4; 1.9 | About half. Two bytes a node were its subgraph's number. |
| the round that asks for versions | 0.8 | |

So only rows were worth a new code. All that a cleverer form of a draw's reply could save is under 1% of a batch.

## Each change by itself

One build had a switch for each. It ran on six cores of Zen 4, with the graph above.

| | MB, cache of 2% | MB, cache of 6% | batches/s through 4 Gbit/s, with 6% |
| --- | --- | --- | --- |
| none | 198.8 | 202.8, 199.3 | 2.4, 2.4 |
| coded exponents | 169.3 | 170.0, 170.7 | 2.6, 2.8 |
| and packed numbers | 166.2 | | |
| and a favoured group in the cache | 162.3 | 162.8, 160.4 | 2.8, 3.0 |

The link was a token bucket on the loopback of a network namespace, which all servers and two trainers shared. Each of those runs lasted 12 s, so a rate is good to about 0.1, and their bytes include the trainers' start. They were not checked. Other runs were, with writes and feeds.

A coded chunk has 46 KiB, and was sent as one packet that was a quarter empty. While chunks follow within a millisecond, they are now sent with `MSG_MORE`. The mean packet, with acknowledgements, went from 30.8 to 35.9 kB, and from 31.6 to 34.5 where the largest is 60,000.
The kernel's time fell by about 3 ms a batch, which is within the noise.

## Which code

Half of a value is its sign and fraction, which are nearly random. The exponent of a bell curve has 2.5 bits.

| option | bits a value | why, or why not |
| --- | --- | --- |
| Huffman or ANS codes | 6.5 | *Reasoned about.* They decode a few GB/s, so they would cost a fast link more than they save. |
| Three bits, and a list of exceptions | 7.1 | *Reasoned about.* |
| Two bits, and four more for an escape | 7.0 | *Reasoned about.* |
| **Two bits, level after level** | **6.6** | A level is a look-up, a comparison and a gather for 64 values. Each has a quarter of the values of the one before. |

The server ranks the exponents by 256 values of each chunk, which takes a seventh of the coding. So the client learns nothing, and data that changes or does not suit costs only that sample and one copy.
Real features have not been measured. Standardized ones should be like a bell curve or narrower, and those of very different scales are sent plain.

## What it costs

| | AVX-512 | AVX2, forced on the same processor |
| --- | --- | --- |
| GB/s to code and to decode, on a busy machine (the ignored test `speed`) | 21, 27 | 6.4, 9.1 |
| ms a batch at the server and the trainer, beyond plain rows | 10, 8 | 35, 20 |
| ms of all reading over the loopback, where plain rows took 528 and 535 | 527 to 535 | 569, 572 |

The last row is from profiles, scaled by the stages that did not change. The 29 MB that are saved had cost about 19 ms in the kernel, the cipher and rustls. That is 0.65 ns a byte, and **our wrong guess** was the mean of 1.2.
So AVX-512 always codes, and AVX2 does so only for a server that is not at a loopback address. Processors with neither never do.

**With AVX2, a fast link may therefore cost up to 7% more CPU.** Such processors have a slower cipher, which should repay a part of that, but we had none to measure on. We found no sign of a slow link that we could trust.
Sockets also block when cores are short, and a tunnel's CPU cannot be seen from inside a machine. A fast card proves nothing, since eight trainers can fill 200 Gbit/s. A wrong "fast" would cost 17% where it hurts most.

## What gained nothing

| tried | result |
| --- | --- |
| Doing the first level while rows are gathered, to hide it in the waits for memory (commit 6863abde) | Worse. In a probe, a row of 256 bytes took 107 ns to gather and then code, 115 when coded four rows at a time, and 176 one by one. Gathering alone took 91. |
| Aligning the coded blocks to cache lines | 3.5 µs a chunk against 3.7. |
| A receive buffer of 128 KiB to 1 MiB, to keep the kernel's pages in the cache | At 512 KiB the servers' kernel took 59 to 69 ms in place of 70 to 73, and the trainers' 52 to 55 in place of 39 to 42. Smaller ones lowered the rate. |

## Not built

| option | why not |
| --- | --- |
| The same code for 16 and 32 bits | It would save about 33% and 17%, by the same entropy. The user's rows have 8 bits. |
| Both codes for one row | It would take a table with half its values usual from 62% to about 54%, if the masks were a column of their own. |
| A cache of ids | By our count it saves 3 MB more than the rows that it displaces, for a cache miss on every row. |
| Sending a frontier once for all its relations | 0.75 MB. |
| Rustls's unbuffered interface for the trainer | It saves two thirds of one copy, or about 4 ms, for a second implementation of the stream. Rustls 0.24 is still a preview, and this kernel has no TLS. |

## What stands in the way

On one machine, moving 162 MB takes about 175 ms. The cipher and rustls have 44, their four copies 21, and the kernel 110. Of the kernel's, 22 are its two copies, and 17 clear the pages that it is about to fill.
Only sending without a copy would spare those. Rustls keeps its records in buffers of its own, and the loopback copies such pages anyway.
