# TLS, tokens and hostile input

**The problem.** Readers, writers and operators share one port, and each must be allowed to do only its own job.

**The decision.** Use TLS with one certificate for all servers, and random tokens that each give one right.

**The result.** One check guards every call. Eight fuzzers ran for at least ten minutes each, and none found a crash.

## Background

The graph is a firm's transaction history, and a server has one port for readers, writers, operators and other
servers. Each must be let do only its part, and every byte of every batch goes through whatever we choose.
[docs/security.md](../docs/security.md) says what there is; this says why. It was written afterwards, from the code.
**Only the choices in bold were built. The others were reasoned about.**

## How a caller is known

| option | why, or why not |
| --- | --- |
| A certificate for each client | Every team needs one issued, and the authority's key must be kept somewhere. Proxies and many gRPC clients make it awkward. |
| Signed tokens, as JWT | They can be added without touching the servers, but withdrawing one needs an expiry, and nothing else here reads a wall clock. |
| **Random tokens, of which servers keep the SHA-256** | A bearer header works in any gRPC client and in Prometheus. A server's disk gives away no client's token, and the time of a look-up says nothing of it. The price: adding or withdrawing one takes a rolling restart. |

Servers are callers like any other, with a token of a fourth right. So there is one check, made before a call's body is read. A path that
is not listed needs that right, so a call that somebody forgets to list is closed. A test reads every method out of the `.proto`
files and tries it with every token and with none.

## How a server is known

| option | why, or why not |
| --- | --- |
| A certificate for each host | A stolen one could be withdrawn alone. But each new machine needs the authority, and servers trust each other anyway. |
| **One certificate for the name `shoal`, whose authority's key is dropped** | Machines come and go with the same folder, and nothing else can ever pass for a server. It does not expire, since a date is one more way to stop. The price: after a theft, every server restarts at once. |

A client sends its token only inside TLS, so a wrong address or a forgotten `tls_ca` cannot leak it.

## One port

The first byte tells a reader from HTTP and from TLS. A reader says so before its own handshake ([tls.md](tls.md)). Separate ports would be simpler, but
each is a firewall rule, and an address to keep in the roster. AES-128-GCM is offered first, for its speed. There is no resumption: its
store has a lock, which a forked trainer could find held for ever.

A reader on the server's own host shows the same token, and then lends the server its array. It maps nothing of the server's, so a
token that is withdrawn leaves nothing behind ([same-host.md](same-host.md)).

## Strangers

A timeout on each read does not stop a caller that sends a byte a second. So a connection has ten seconds in all to be let in, and at
most 4,096 may be waiting. A request that has begun has a time of its own to arrive in (`20c32b4`). The tests drip on 200 connections,
and send 1,200 openings that are cut short, changed or followed by noise, with keys and without. The cluster serves throughout.

There are no quotas: a holder of a token can still exhaust a server. That was left out, and the document says so.

## Fuzzing

A fuzzer never guesses a checksum, so each target puts the right one on its input. That is also what an attacker would do. Where it can,
a target goes on past the decoder: a part is applied and read back, and a request is answered by the real server code.

Each of these had at least ten minutes of CPU time, with debug assertions and no sanitizer. **None crashed, hung or asked for over 512 MB.**

| target | what it is given | executions | at |
| --- | --- | --- | --- |
| `read_calls` | a reader's frames, to the real server code | 1.3 million | `b4c5449` |
| `read_replies` | a server's frames, packed handles and the cache's news | 9.9 million | `b4c5449` |
| `raft` | the group's messages, log and snapshot | 14.6 million | `b4c5449` |
| `messages` | gRPC bodies, servers' messages, the list of tokens, a folder's identity | 61 million | `b3cd08f` |
| `catalog` | entries, snapshots and a mirror's updates | 7.3 million | `b3cd08f` |
| `parts` | parts, and the files that hold them | 5.4 million | `b3cd08f` |
| `replica_files` | a replica's manifest and files | 1.5 million | `b3cd08f` |
| `parquet` | an import's input, uncompressed | 2.2 million | `b3cd08f` |

All eight ran again for ten minutes each at `83cc08a`, on a busy machine, with between 15,000 (`replica_files`) and 17 million executions. `catalog` found
[one panic](bugs/huge_length_in_a_snapshot_stops_a_member.md), and with that fixed it ran 5.9 million more. Some decoders have changed since.
They ran once more for eight minutes each at `a61eff6`, with between 14,000 (`replica_files`) and 45 million executions, and found no crash.
After the last changes to the decoders they ran for eight minutes each at `25c10fc`. Seven found nothing, in between 67,000 and 32 million executions. `raft` found [one panic](bugs/greatest_index_in_a_snapshot_stops_a_member.md).

What that does not show:

- `read_calls` opens a connection for each input, so it is slow, and was still reaching new code at the end.
- With no sanitizer, a stray read in `unsafe` code is seen only if it faults or fails an assertion.
- The Parquet library panics on some damaged files. The importer catches that and names the file, so the target counts only a panic that escapes.
- TLS and HTTP/2 are left to their libraries, and to the hostile input above. Files that a client writes for itself, such as an import's scratch
  and the benchmark's logs, were not fuzzed.
- At first nothing else built `tools/fuzz/`, and one target had stopped compiling within an hour. `make lint` now checks that they compile, but does
  not run them. Run `make fuzz` after changing a decoder.
