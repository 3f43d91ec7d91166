# Several large writes to small servers stay in doubt, and end late

**Status:** fixed

**Found by.** An independent audit of the promises.

**How it showed.** In an independent audit, four writers each sent writes of about 50 MB to five servers of 500 or 600 MiB, with a timeout of 5 s, and sent them again with their keys. In three runs on a busy machine, such writes
stayed in doubt for over a minute, and attempts ended up to 1.3 s late. With no limit on memory they took 2 to 3 s at a like load. Small writes and reads went on, and no write was lost or applied twice.

**Cause.** There were three.

- The doubt: a server began to count a write's time only once it had arrived and been decoded, and did not look at the deadline while it checked, placed or split it. So its answer came when the client had given up.
- The lack of progress: there was room for one such write. Four came through four gateways, each took the memory that the others needed at its replicas, and all were refused after most of their work, and began again.
- The late ends: the client copied the write before it began to count.

**Fix.** Both ends count from the start of the call, and a gateway answers at the deadline while a step is still running. Large writes take turns, which the first running server gives out (`replicas/turns.rs`).
A write waits before its body is read. In a strict order of arrival every turn would go to a write that has used up its time in the queue, so such writes are passed over.

**Test.** `python/tests/regressions/test_large_writes.py`. Without the fix, a second large write never waits, and a write that arrives after its deadline is committed. `replicas/turns.rs` has unit tests of the order.
They replace the script, which needed a busy machine. No test shows the client's late start, which is as long as one copy of the write takes.

**Cost.** `Turn` is a new question between servers. An earlier release answers it with an error, and the write then goes ahead as before. Servers with under 4 GiB free take fewer large writes at once, even where a cluster of many would have room for more.
A gateway that dies holds the others' large writes up for a second, and so does each write whose sender freezes.
A write that needs longer than its timeout even when it is alone still never commits, and the client cannot stop in the middle of encoding one.

**Review.** An independent review found two new bugs, and fixed them: [frozen senders held up every large write](frozen_sender_holds_up_large_writes.md), and
[writes that waited for the catalog were not charged](waiting_large_writes_pass_memory_limit.md). A `Turn` with an absurd time also made its task panic. The removed script passes. Writes of 6 MB committed
with one server upgraded from 3343da7, whichever that was. With the giver of turns paused, each large write took a second longer until that server was known to be silent. Beside four writers of 40 MB, writes of 0.8 MB
took 0.5 s at most, and writes of 9 MB up to 4.1 s of their 5, and none failed. By reading, only servers may ask for a turn, and no new `Unavailable` can follow a commit that is in doubt.
