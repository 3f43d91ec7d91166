# TLS at the cost of the cipher

**Since undone.** The record layer that this page describes lacked rustls's limits, and [has been deleted](bugs/tls_records_without_data_hold_read_threads.md).
The preamble remains.

**The problem.** A payments firm always has TLS on, and it took a fifth of the batches. Every byte was encrypted and decrypted by *ring*,
and rustls copied it twice more at each end.

**The decision.** Rustls still makes the handshake and derives every key. It then hands over the traffic keys, through the interface that it
has for the kernel's TLS. `protocol/src/tls/records.rs` frames the records, and the cipher works between a chunk and the buffer that is
sent, or the frame that is read. What travels is plain TLS 1.3, after eight bytes that say "a reader follows".

**The result.** A miss. In three checked runs TLS cost 10%, 14% and 26% of the batches/s, against a target of 8%. It cost `aad1a64` 17%, 21% and 18%,
so no gain has been shown (runs: `git show f4dec0a:benchmarks/read-cpu/README.md`).

**Against plain rustls** they do pay. With the variants taking turns on one cluster, a batch of M took 207 ms of CPU with our records, 227 with
rustls on *ring* and 236 with rustls on AWS-LC, on a processor without AVX-512. On Zen 5 it took 119, 136 and 130
(raw: `git show f4dec0a:benchmarks/read-cpu/transport.txt`; those batches were not checked). That saves 9% over the better rustls on each, and the better library differs
between them. We had agreed to delete the records unless they saved 5%, so they stay.

## Options

AES-128-GCM on records of 16 KiB, on one core of Zen 5: *ring* 9 GB/s, AWS-LC 20 GB/s, which uses 512-bit VAES. That is a probe on a shared
machine, so only the ratio means much. A batch of M moves 70 MB over sockets, twice through the cipher: 16 ms against 7.

| option | why, or why not |
| --- | --- |
| Rustls with AWS-LC | It has the faster cipher, and all of the copies. |
| Rustls's unbuffered interface | By its source, it still copies each record into a vector of its own and out again, in both directions. |
| The kernel's TLS | None of our machines' kernels has the module, so it could not be tried. It would need the fallback anyway. |
| Larger records | They would save a few percent of the cipher's time, and would no longer be TLS. |
| **Our own records, on rustls's keys** | It is 150 lines of framing and no cryptography of ours. |

The handshake stays on *ring*, as gRPC's does. So a client uses AWS-LC only as a cipher, which has no shared state for a `fork` to break.

## The faster library depends on the processor

We first used AWS-LC everywhere, on the strength of that probe. On Zen 3 it gained nothing: 66 batches/s against 81 without TLS, in single runs,
with 17% of the cores in `aesni_ctr32_ghash_6x`. AWS-LC has AES-GCM in 512 and in 128 bits, and Zen 3 has 256. *ring* has exactly that width, but
works only in place, which costs one copy within the cache. `cipher.rs` now chooses by the processor.

## Why it can be trusted

The tests run each end against rustls's own record layer, for all three ciphers and both libraries, with a new key every seventh record. In service the key
changes every 2^23 records, well within what RFC 8446 allows. They also flip a bit in each byte of a record, repeat one and drop one, and
each ends the stream with nothing wrong delivered. No `close_notify` is sent: every answer ends with a report, so a cut is always noticed.

## The preamble

A reader used to be known by the protocol that it named in the handshake, so handshakes ran on the threads that carry writes and heartbeats.
With eight bytes in the clear first, the connection goes to the read threads at once, and a crowd of trainers delays only itself.

## What rustls 0.23 could still give

A probe sent chunks of 56 KiB through rustls in memory, on one busy core of a Xeon with AVX-512, three times. It gives CPU ms for the 70 MB of one batch of M.

| | send | receive | both |
| --- | --- | --- | --- |
| *ring*, buffered, as today | 15.5 to 16.4 | 21.9 to 22.5 | 38 |
| *ring*, unbuffered | 16.5 to 21.2 | 15.1 to 19.4 | 32 |
| AWS-LC, buffered | 11.6 to 13.8 | 17.6 to 21.2 | 29 |
| AWS-LC, unbuffered | 13.6 to 14.2 | 12.4 to 12.8 | 27 |
| the bare cipher: *ring*; AWS-LC | 11.5; 7.0 | 11.5; 7.0 | 23; 14 |

So the best of 0.23 saves 11 ms of a batch's 154. The buffered interface takes only 4 KiB from its source at a time, and the unbuffered one copies each record once more as it sends.
By its source, 0.24 seals a record straight from the caller's bytes and opens it in place, which should come within 3 ms of the bare cipher. It also authenticates the header that `headers.rs` checks.
It exists only as a preview (0.24.0-dev.4), so nothing was changed.

## What was built on 0.23

Rustls still makes every record, through its ordinary interface. Its AES-128-GCM comes from AWS-LC where the processor has 512-bit VAES, and from *ring* elsewhere. Key exchange and random numbers stay on *ring*, which keeps no state across a `fork`.
Records are read from the socket into the very buffer that their plaintext is for, and rustls is given one at a time. That removed a buffer of 128 KiB from each connection.

| CPU ms a batch of M, one profile each, on 8 cores of a busy Xeon | before | now |
| --- | --- | --- |
| the cipher, at both ends | 19.8 | 14.7 |
| the client's copies | 7.0 | 6.5 |
| labelling, which did not change and shows the noise | 5.3 | 5.9 |

So the cipher gains about 4% of a batch on such processors, and nothing on Zen 3. The buffer gains under 1%. We had expected 3%, guessing that the copies were slow because their buffers were cold. They are just three copies, at 38 GB/s each.

| option | why not |
| --- | --- |
| Rustls 0.24 | By its source it would save three of the four copies, or about 5% of a batch. It is still a preview, and a payments firm should not run a preview of its TLS. Take it when it is released. |
| The unbuffered interface | It saves the receiver a copy and costs the sender one. |
| BoringSSL | *Reasoned about.* It has both widths of VAES and one copy, but every build would need CMake, Clang and a C++ compiler. |
