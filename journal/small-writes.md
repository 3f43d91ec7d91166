# Small writes that wait for each other

**The problem.** Rounds at one gateway made the reference load cheap ([write-cost.md](write-cost.md)), but every write then waited for three timers. 128 writers
that each sent small writes in order took 60 ms a write, and a lone one 26 ms. The gateway also told readers that it was busy, so it served almost no reads.

**The decision.** A write says whether its writer is waiting to send the next. The timers are short while some writer is, and a little longer than before while
none is. More gateways are used as the rate rises. A gateway no longer reports its writes to readers.

**The result.** The 128 writers take 18 ms at the median, against a target of 30, and make 7,000 writes a second against 1,970. A lone writer takes 9 ms.
The runs are in [benchmarks/writes](../benchmarks/writes#writers-that-wait).

## Two kinds of writer

A stream of payments arrives at its own pace. Holding its writes for 60 ms loses no throughput, and lets six of them share each call and each sync. A pipeline that
writes in order is the opposite: nothing more will come until it gets an answer, so holding its write gains nothing. A gateway sees the same request from both.

| how to tell them apart | |
| --- | --- |
| Do not: shorten the timers for all (reasoned about) | The reference load would make a call to every server for each write again, which once cost a fifth of the batches. |
| Send a round once it has 16 writes (reasoned about) | Right for 128 writers, and no help to eight. |
| Guess at the gateway, from writes that arrive just after an acknowledgement (reasoned about) | At 100 writes a second, about one in ten would do so by chance. |
| **The writer says so** | The client knows exactly: its thread has spent more time waiting for the last write than it has taken since. |

The flag is `urgent` in the request. It sets the gateway's rounds 2 ms apart, plus 0.1 ms for each server, and the catalog's epochs 8 ms apart in place of 25. A stream that
falls behind becomes urgent by itself, and so catches up. The price is that one urgent writer makes every server apply up to 125 epochs a second.

## More than one gateway

Each further gateway multiplies the calls, so there is one for each 3,000 writes a second. Every server reads that rate from its mirror of the log, and names one of the
same few gateways at random in each acknowledgement. So no server has to decide, and the client did not change. 3,000 is chosen, not tuned.

Not built: a gateway other than the leader sends each commit as a call of its own. Gathering those is the next step for rates far above 7,000.

## 256 servers

On one machine, 256 servers acknowledge a write in twice the time that 64 do. The target was 1.5 times, and **it is missed**. We had blamed the timers, but at 20 writes a second
most writes are alone and wait for none. Each is simply four times the calls and syncs, on the same cores and one disk. A server wakes some ten threads for each write.
Relays that each gather for a group of servers would spread the gateway's part of that, but not reduce the rest.

Twice, on a machine that other work had overloaded, 256 servers lost their catalog's majority and did not regain it. Without a leader, every server asked the members
for a new stream ten times a second, and each starting server asked the leader twenty times a second. Those retries now slow down with the size of the cluster.
We read that cause from the code and did not prove it.
