# Checksums on every read

**This design has been replaced** by [the row store](row-store.md), which maps no file. It was last in commit `aad1a64`.

**The problem.** A memory-mapped file can be damaged at any moment, and damage must never be served.

**The decision.** Put a checksum in every 64-byte line and every row, and check it on every read.

**The result.** That took 18% of the time of sampling and gathering, and 7% of the size of the neighbor lists.

## Background

Damage must never be served, and a file can rot, be overwritten or be cut short while it is
mapped. A check at open proves nothing about a page that is evicted and read again, and would make opening
48 GB take minutes.

| way | verdict |
| --- | --- |
| check at open, and scrub | serves damage until the scrub comes round (reasoned) |
| check each page once, and remember | the same after an eviction, which the process cannot see (reasoned) |
| a checksum for each 4 KiB page, on every read | fetches 64 lines for one entry (reasoned) |
| **a CRC in every 64-byte line and every row** | no further miss for a line; chosen |

## What it costs

One binary with switches, taking the variants in turn; thread CPU time on a crowded machine, after 40 s of M's
writes. The switches were not committed.

| ns | a node drawn, fanout 5 | a row of 256 bytes |
| --- | --- | --- |
| no check | 170 | 74 |
| **the CRC instruction, inlined** | 207 | 91 |
| the `crc32c` crate | 287 | 172 |

So checking is 18% of the kernels' time, and 7% of the lists' size. The library's call and set-up cost more than
60 bytes of work, so x86-64 uses the instruction itself, and other processors the library; a test holds the two to
the same values. The intrinsic cannot be inlined into code built for every x86-64, but one line of assembly can.
The crate compiles for aarch64, and has not been run there.

The CRC's seed is made of the graph, the partition, the file's name and the index, and is never zero. Otherwise a
page of zeros, a misplaced page and another graph's file would all pass.

## Copy first, then check

Checking mapped bytes and then using them leaves a gap. The first version (f989a0a) closed it by copying each line
to the stack, and the profile showed the copies stalling on each other. Order is enough: read the four bytes wanted,
*then* check the line in place. Damage that lands between the two can only fail a good value (9c9fc0b). Rows go
straight to the reply and are checked there.

A row for a trainer on the same host is copied twice: checked in a buffer, then streamed to the trainer's array.
Handing over the mapped bytes saved 2 to 20 ns of about 125 in two runs, whether they were checked before or after.
We did not take it. Checking before reopens the gap. Checking after writes damaged bytes into an array that a hedged
call to another replica may have filled already.

## A lost page

Reading past the end of a cut file, or a page that the disk cannot deliver, is not a wrong byte but SIGBUS, which
would end a server and all its healthy replicas. A handler maps zeros over that one file. They fail the next
checksum, and the replica is repaired like any other damaged one (58bc9c4).
