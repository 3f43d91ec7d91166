# Too many writes: wait, and never scatter

**The problem.** A burst of three seconds left 64 servers with four writes in the next 40 s. And a write's path had grown a reservation, a retry and a test of an error's words for each bug that was fixed in it.

**The decision.** A busy gateway queues its writers in turn and says that it is busy, and they wait for it. Refusals are typed. A write has five steps and one reservation.

**The result.** After the same burst, the next ten seconds carry 267 writes a second of the 250 that are offered, and none fails.

## How we knew

64 servers on one machine carried 250 writes a second of 2,000 edges. Other writers added 750 a second for three seconds. A gateway that refused a write named no gateway for the next, so
writers chose servers at random. Each of those then called every server for one write. Syncs for a write rose from 6 to 115, the catalog's leader stepped down 16 times, and the load that had been
carried before was now too much for ever.

## Options

| | result |
| --- | --- |
| the servers always name a gateway, and all others refuse | The run did not end within 120 s. We did not find out why. |
| **a queue with a line for each writer, a window, the call `Backlog`, and a budget for second copies** (9036ab35, 9dd12732) | In the simulation, ten and forty times the capacity deliver over nine tenths of it, and no writer starves. |
| the same on real processes, with [relays](wide-writes.md), while other work left the servers 3.5 cores, too few even for the steady load | 183 writes a second fell to 33, and 61 of the 64 servers were sending parts. No acknowledged write was lost. |
| **and a gateway also reports a backlog while all its writes are slow, and is more patient with its relays** | 248 a second before the burst, 198 during it and 267 after. When other work later took the cores again, 183. |
| the same, held to eight cores that others also used, of which the load took seven | 249 before, 109 during and 262 after. Those ten seconds had 64 refusals, and waits of 3 s took twenty seconds to end. |

The last three rows are single runs under different loads of a shared machine, so they do not show what each change gains by itself.

The third row corrected a wrong guess, that an overloaded gateway always has a queue. With several gateways none of their windows need be full while the *other* servers are the limit. Each then
said that it had no backlog, and its writers sent second copies elsewhere.

## Ahead of reads

Read threads were already five steps nicer than those of writes. That does nothing about a trainer in another process, whose threads each get as much of a core as the one that carries every write. The runtime's threads
now take a nice value of -10 if they may, as root or with the unit's `LimitNICE`. We chose that over a real-time class, with which a bug could freeze the machine. It has no effect between control groups, which share by weight.

On the *link*, the sockets of writes and of the catalog have a higher `SO_PRIORITY`. With reads filling a link of 400 Mbit/s (`tbf` over `pfifo_fast`), that alone took a write's median from 333 to 14 ms and its p99 from 539 to 141.
Reads made 5.7 batches a second either way. It does nothing under a queue that ignores priorities, or in a switch. We did not give rows the *lowest* priority instead, since that order is strict, and a trainer's own traffic could then starve reads.
own traffic could then starve reads. The opposite mark on gRPC would also favor the copying of replicas. It needs a mark for each lane, and a measurement on separate machines.

## What is left

[Large writes to full servers were still refused late](bugs/large_write_is_refused_late.md). One reservation does not change that, since a write must still wait for the turns of those ahead of it.
