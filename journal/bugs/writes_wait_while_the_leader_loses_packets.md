# Writes can wait for over three seconds while the leader loses many packets

**Status:** fixed in part

**Found by.** An earlier measurement, of which only a line in the README was left.

**How it showed.** Five servers of a release build had four writers. A firewall dropped a share of the packets to and from the leader, at random. Each trial gives the longest wait of any write.

| packets lost | trials | median | longest | trials over 3 s |
| --- | --- | --- | --- | --- |
| 10% and 20% | 4 | 1.0 s | 1.6 s | 0 |
| 25% to 35%, for 15 s | 18 | 1.9 s | 4.8 s | 2 |
| 33%, for 6 s | 60 | 1.6 s | 4.1 s | 7 |
| the same, with `tcp_thin_linear_timeouts` | 60 | 1.9 s | 4.0 s | 6 |
| the same, without that, and only between servers | 45 | 1.3 s | 3.1 s | 1 |

In the trial of 4.8 s, three writes reached their deadline and raised `WriteInDoubt`. No other write failed.

A clean cut is much quicker. There were 90 trials on 3, 5 and 6 servers, with the leader, another member or a server without a seat as the victim. Its calls were cut in, out or both ways, or all the packets that it sent or received were dropped.
The longest wait was 1.14 s if it led, and 0.13 s if not.

**Cause.** Such a leader is answered just often enough to keep its place, so a write may wait for resent packets first and for an election afterwards. The last row suggests that most long waits also need a client that loses packets to that server.

**What failed.** The guess was that TCP's doubling of its delay after each loss makes the long waits. `tcp_thin_linear_timeouts` turns that off, and gained nothing.
A leader could step down sooner, but a stall of 0.7 s on a busy machine would then cause an election. That was not tried.

**Fix.** A leader whose round is late watches the kernel's counts of TCP segments for 0.4 s. If at least four, and one in sixteen, were sent again, it passes on the lead (`catalog/loss.rs`). [Raft's own connections must show that too](../overload.md#why-leaders-step-down).

Five servers had a network namespace each, and a third of the leader's packets were dropped each way for 6 s, those of four writers included.

| build | cores | trials | median of the longest waits | longest | trials over 3 s |
| --- | --- | --- | --- | --- | --- |
| before | two | 8 | 2.2 s | 4.4 s | 2 |
| after | two | 6 | 0.8 s | 1.3 s | 0 |
| after, with all later changes | three | 8 | 1.1 s | 1.7 s | 0 |
| before | two, shared with two more clusters | 3 | 3.5 s | 5.4 s | 3 |
| after | the same at first | 9 | 1.4 s | 4.8 s | 2 |

**What is left.** On the crowded cores the lead passed, but writes stayed slow. Probably the writers kept to the lossy server as their gateway, since they wait three times their usual latency before they try another. Once the lossy server also won the election, with the longest log, and passed on the lead again.

**Test.** A unit test of the counts. No test drops packets, since tests do not assert on speed.
