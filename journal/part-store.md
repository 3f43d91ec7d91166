# The part store: an append-only file of our own, and not fjall

**The problem.** A server must fsync each part of a write, keep it for a minute or two, and then delete it.

**The decision.** Append parts to files of our own, rather than use the key-value store fjall.

**The result.** Our files write 1.0 bytes for each byte stored, against 1.6 to 3.1. A flipped bit in a part costs that part, where fjall lost hundreds or did not open.

## Background

A server must sync every part that it is sent before it gives a receipt, read each
once a few milliseconds later, keep it for a minute or two in case a peer lacks it or the server
restarts, and then drop it. At the reference load that is 100 calls a second of three parts: 1.8 KB each
on 64 servers, 15 KB on 8. We had planned to use fjall, a key-value store, and we prefer a library to our own code.

**What made us doubt it.** Nothing here is ever updated, and parts die in the order of their birth, so
sorting them into levels buys nothing. And the store needs unusual manners on failure. Damage should
cost only the damaged part, because peers have the rest, and a full disk should fail calls only while
it is full.

**Measured.** `examples/part_stores.rs` in commit 242ed42 (removed by the next) drives both: 24,000
calls from four callers, each part read once, a minute's worth kept. Then it flips one bit in the middle
of the newest log and opens the store again. fjall 3.1 with its defaults, two runs each, on a machine
so busy that only the counts are exact.

| parts of 1.8 KB / 15 KB | own file | fjall |
| --- | --- | --- |
| bytes written for each byte stored | 1.02 / 1.00 | 1.61 / 3.1 |
| peak memory, MB | 9 / 10 to 11 | 140 / 143 to 162 |
| CPU seconds, making random parts included | 6.5, 8.9 / 15.7, 19.9 | 13.6, 14.0 / 27.1, 27.2 |
| on disk at the end, MB | 65, 73 / 411, 343 | 138, 206 / 772, 1,136 |
| parts lost to one flipped bit | at most 1 | does not open / 456, 468 |

fjall could be tuned (FIFO compaction, separated values, a smaller cache), which we did not try, since
tuning does not change the last row. Refusing to open is right for a database that is the only copy. For
us it would mean deleting the store, and with it a copy of every recent write of three partitions. The
own file is about 400 lines.

**How it works.** `replicas/parts`. All calls that arrive during one sync share the next. After a
failed sync or a restart the file is closed for good: Linux may have dropped the pages that failed, and
would report the next sync as a success. A part's checksum is made at the gateway and travels with it to
the disk and on to any peer. A flipped bit in a record's 40 bytes of fields, and not in its part, does
cost the rest of that file. We chose not to search for the next record, because rows are the user's
bytes and could imitate one.

**When a part may go.** We began with two rules, one for abandoned parts and one for applied ones,
and a mark on each part to say which it was. One rule does for both: a part is needed while the log of
epochs names it, or while it is younger than the catalog's fence. The catalog cuts the log only below
checkpoints. So the store needs no marks, no clock and no knowledge of placement, and deletes whole files.

**A few parts that held up whole files.** A write that is overdue is sent to a second gateway, so its parts are stored twice, and one set is never committed. Nobody can tell that until the fence
has passed, a minute later, and one such part kept its whole file. [lasting.md](lasting.md#stored-parts) has what that cost. When no more than a quarter of a file is needed, those parts are now stored again and the file goes.

**What the first version got wrong.** Both were found by reading it again, not by a test.

- A part became readable only once it was written, behind whatever sync was under way. On a slow disk
  the replica would have fetched from a peer what was waiting in its own queue, and stored it twice.
  Parts are now readable as soon as they are queued. That is safe, since only committed ones are asked for.
- On a full disk each refused call left a file, and its descriptor, until the fence passed: 6,000 at
  the reference load. A file that never held a synced part is now deleted at once.

**Only reasoned about.** A file for each part costs a sync of the folder for every write. Writing over
files that are filled beforehand would spare the file system's journal, but old records would then have
to be told from new ones.
