# Reads: plain frames, not gRPC

**The problem.** A batch of M brings about 80 MB over sockets, and moving it costs more CPU than drawing
and gathering it. Writes and the catalog already use gRPC, so using it for reads too would have meant one
protocol, one way to do TLS and deadlines, and no framing of our own. Is it cheap enough?

**What was built.** Both. Commit `8dd1df2` sends the very same calls and chunks as a server-streaming
gRPC call when `SHOAL_READS=grpc`; `9c4a710` removes it. gRPC was given what we could give it: one `bytes`
field and no other protobuf, no copy outside tonic, HTTP/2 frames of 1 MiB, windows of 8 MiB, a connection
and a runtime thread for each batch in flight, work on blocking threads, and (for both) an allocator told
to keep freed memory.

**The result.** M on 16 cores, sockets only, a 2% cache, the full write load, every batch checked;
alternating runs of 12 s, each with its own cluster (raw: `git show f4dec0a:benchmarks/transport/runs.json`).

| | frames | gRPC |
| --- | --- | --- |
| batches/s | **54.7, 58.1, 63.8** | none, 34.8, 33.2 |
| CPU a batch, ms | 289, 268, 246 | 544, 441, 472 |
| one seed, p50, ms | 1.0, 1.6, 1.4 | 35.7, 5.9, 4.6 |
| a write's acknowledgement, p99, ms | 293, 259, 214 | 9,825, 490, 554 |

Frames make 1.7 to 1.9 times the batches, and gRPC costs more at both ends. The first gRPC run has no
number: everything stalled for 10 s, 31 reads failed and the writes fell behind. We did not find out why,
and it may have been the machine, so the decision rests on the other two.

**Why,** by reasoning and not from a profile. A frame is gathered, written, read and scattered by one
thread at each end, while it is in that core's cache. tonic copies each message once more at each end, and
hands it to another thread twice. And reads then share the server's runtime with writes and heartbeats,
which would explain acknowledgements that take twice as long.

**Not tried.** A codec of our own would not remove the copies, since tonic's interface has it write into
tonic's buffer. `h2` alone might, but that is our own framing again, inside another. Frames on tokio, as
first designed, would keep the hand-over between threads, because a page fault must not block the runtime.

Reads have since moved from a thread for each connection to [a pool](read-pool.md), where one thread still gathers and writes a frame.

**The price.** About 150 lines of framing, a second kind of connection on the port, and a read protocol
that other languages reach only through our client. Writes stay on gRPC, which is where they need it.
