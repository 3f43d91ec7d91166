# Old entries of lists are sealed into segments

**The problem.** All neighbor lists had to be in memory. By our model 64 servers then hold 2 to 15 days of the payments graph, and its labels need 180.

**The decision.** The slots are cut into fixed *shelves*. Each shelf moves its old entries into *segments*, one file for each range of `known_at`, with the same bytes on disk and in memory.
One index for each shelf stays in memory, with four bytes for each list and segment. Busy segments are loaded whole, and the others are read by the page.

**The result,** for one partition with H's shape: 33,333 lists, 70 million entries and two attributes.

| an entry takes | in stripes | sealed |
| --- | --- | --- |
| memory that cannot be evicted | 17.0 bytes | 0.06 |
| disk | 20.0 bytes | 18.0 |
| CPU to write it in an import | 27 ns | 135 |

A whole timed import of 20 million edges took 33.7 s of CPU in place of 29.5. [sealed-draws.md](sealed-draws.md) has the speed of draws, which is the weak point.

## Segments, or one cold file for each stripe

`benchmarks/lasting/list_layouts.py` counts the reads of lists for one uncached batch of 15/10 on H. Pages at most 16 KiB apart share a read, as they do in a server.

| a file spans | window of 7 days: pages; reads; MB | 30 days |
| --- | --- | --- |
| all 180 days | 49,900; 11,600; 264 | 82,300; 13,900; 535 |
| 22 days | 52,300; 14,400; 277 | 89,900; 23,700; 572 |
| 11 days | 54,900; 17,200; 294 | 97,100; 31,100; 625 |
| **5.6 days** | 60,000; 22,200; 331 | 109,600; 40,100; 739 |
| 1 day | 97,000; 42,900; 684 | 143,700; 49,900; 1,149 |

**One file wins with shuffled times,** by more than we had guessed, since H's lists are short enough for neighboring pages to share reads. But rows add about 150,000 reads to such a batch, so the whole differs by a sixth.
Segments win everything else. A slice of 7 days needs 8% of the lists in memory and not 17%, and arrives in large reads and not 4,100 small ones a day ([time-slices.md](time-slices.md)).
Expiry deletes a file. One file would be rewritten every few days, which is about sixty times for each entry, and a backup would upload all history as often. One file was simulated and not built.

## Why each shelf has its own times

The first plan cut a whole partition at the same times, with a bitmap of the lists that each segment has. A week of one partition is then a file of 30 GB, which holds up checkpoints for minutes.
And a draw takes a cache miss for every segment that it spans: the first probe of that was 2.5 times slower than one run.

With its own times, a shelf seals only when it has 16 entries for each list, and a segment is complete at 64. A quiet shelf then has a few long segments, or none. So a plain matrix of starts is small enough,
at most a quarter to half a byte for each entry, and needs no bitmap. Its rows are lists, so one miss finds all of a list. For 140 million nodes on a server that is at most 18 GB beside 2.3 TB, by arithmetic.
Nothing in memory grows with the pages: each page holds its checksum, and a search guesses its page from the segment's times.

A new segment takes in the incomplete ones before it if they are at most twice its size. So fresh entries leave memory soon, and are copied only a few times.
Segments were first complete at 16 MB. On half of H that made the narrow shelves' span 40 to 180 days, and a slice wanted 150 MB where its pages took 45. They are now complete at 4 MB.

## What was hard

- **Earlier epochs.** We first meant to seal only what all retained epochs have. But H turns a day into seconds, so its ten minutes of retention are months.
  An epoch has exactly the entries before its clock, and some of those *at* its clock. So only those *tied* entries need anything.
- **Where ties live.** The first version, 90804c53, had a sparse table for each shelf, in memory. We had thought ties rare, but every late edge is one.
  That would be 24 bytes for each, rewritten at every step. A tied entry now carries its epoch, in one to three more bytes for each entry of its segment.
  To spare those bytes, a step leaves the retained epochs' entries unsealed if they are under a quarter.
- **Counting the window's edges** used to search each list that lost an entry, while applying. Each segment now has its times sorted in a *tally*, and whoever wants the count reads a page of that.
  The first version sorted a whole segment at once, which could take 270 MB for each of an importer's threads. It now sorts lots of two million.
- **Stripes were left alone.** Sealing only copies, and moves the shelf's time. A merge later drops the copies as it drops expired entries. So an old graph is sealed by the same steps as a live one.
- **An import** cannot know where a shelf's segments end until it has seen all its lists, so it spools each shelf.
- **An export** read 1.1 GB of disk for 0.2 GB of lists, with no memory for them. We blamed the server, which listed one node at a time, but reading a chunk's lists together saved no bytes.
  The client had asked 16,000 lists for a dozen entries each, again and again. It now asks fewer lists for more, and the export reads 0.35 GB.

## What stays in memory

| option | why not |
| --- | --- |
| Only a cache of pages | *Reasoned about.* A look-up in every step of every search, even when all fits. |
| Only whole segments | *Reasoned about.* A scorer that reads a few hubs' last pages would need all their neighbors'. An export would read each page again for every list in it. |
| Mapped files | *Reasoned about.* No check of what the kernel reads again, one read at a time, and no budget. |
| A pointer for each segment that readers count | *Reasoned about.* Hundreds of shared counters in each call. Which segments are loaded is part of the replica's state instead. |

## Tests

The model's random histories seal in three cases of five, with stripes as small as 600 bytes, and evict at random. 1,500 of them passed. All sizes follow the stripes', which is how tiny graphs get there.
The simulation and `shoal check --time` import with small stripes too. Real servers would load so small a history, so `SHOAL_MOST_LIST_BYTES` keeps two of the checker's servers in three on their disks.

## How later work fits

A position in a segment never changes, so removed edges can be a table of positions for each segment, and erasing rewrites a file with blanks. A running sum of weights is one more field of an entry or a page.
A complete segment is never written again, so a backup uploads it once. Only the index is replaced.

## Not done

- Nothing was run at terabytes. A full partition would have 6,000 to 12,000 files, all named in each manifest.
- Lists without times, and entries that all have the clock's time, stay in memory.
- A damaged page takes its whole replica out of service. The first attempt to mend a long history trusts its other sealed files, but a second one reads them all.
