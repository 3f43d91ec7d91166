# Choosing a replica, and when to ask another

**The problem.** A batch makes about 200 calls and waits for the slowest, so one slow server slows every trainer.

**The decision.** Prefer the replicas that have been fast, ask a second replica when a call falls silent, and refuse batches that would be late anyway.

**The result.** With one server at a tenth of its speed, the p99 was 440 to 520 ms, against 830 to 1,480 ms when the choice ignored speed.

## Background

A batch makes about 200 calls and waits for the slowest, and a training step waits for the slowest of 200 batches. Every
replica gives the same bytes, so any call can go to any of three. But a trainer on one core gets about one batch a second,
so it knows little about any one server, and it is often itself the bottleneck, when every server looks slow.
`git show f4dec0a:benchmarks/stragglers/README.md` has the figures for what was kept.

## Two policies

Both gather small pieces on few servers and spread large ones. The *blind* one does only that, with hedging. The other also
weighs each replica by its *pace*, how much longer its large answers have been taking, and by the calls under way that it
last reported. The blind one was on main from `ea4c85c` until `7c5887b`.

M on 16 servers and 16 trainers of one core each, in alternating runs. Their commit is no longer in the history, so the raw files were removed and these figures cannot be repeated:

| | blind | by pace and queue |
| --- | --- | --- |
| one server at a tenth of its speed: p99 at half load, ms | 830, 1,007, 1,484 | **481, 440, 521** |
| no fault: batches/s | 26.7, 25.6, 22.5 | **32.7, 31.9, 29.6** |

We had expected a tie with no fault. But machines of one kind differ by a factor of two, so there is always a slow server.
The price is that *bytes* are then uneven, by design: the quickest server sends 1.3 to 2 times the mean.

## Hedging on silence, by the client's idle time

A fixed delay cannot serve a call of 100 bytes and one of 10 MB. A delay by the call's size blames the server when the client
is busy. Both were only reasoned about. What was built times *silence*, and only while the client has nothing else to do. The
delay is twice the 95th percentile of calls' longest silences. The second replica is asked only for what has not come, and the
loser is cancelled by closing its connection. Hedges had a budget of 5% of calls, until [a simulation](simulation.md)
showed that the adaptive delay alone holds them down.

Avoidance was wrong twice. It began at 20 ms whatever the silence had cost, so with the budget spent, three rounds of one batch
could each wait a second for the same paused server. A fault test on a starved machine showed that. And it stopped growing at
5 s, so at full size, with several machines gone, each trainer kept paying 400 ms to learn the same thing again. It now starts at
twice the wait, and doubles up to 20 s.

## A window

At full size a round asked 50 servers for 1.4 MB each at once. The round trip under load was 49 ms, and hedges fired on calls
that were only queued. Three ways to shorten the queues:

- **A smaller send buffer on the server.** 256 KiB, kept: on 16 servers a write's p99 went from 476 to 354 ms (one run each).
- **Turns on the server,** so that few calls send at once. Not built: a server cannot cheaply tell when bytes have left the
  network, and a frozen client would hold a turn.
- **A window in the client.** It asks for the next piece when one has come. (It also chose that piece's replica only then. Now
  [a round is planned at once](simulation.md).)

L on 64 servers and 200 trainers, one short run each, unchecked. The half-load runs had no writes.

| window | none | 8 MiB | **4 MiB** | 2 MiB | 1 MiB |
| --- | --- | --- | --- | --- | --- |
| full load: round trip, ms | 49 | | 11 | 10 | 7 |
| full load: GB/s delivered | 17.5 | | 18.3 | 19.4 | 16.9 |
| half load: p50 and p99, ms | 640, 1,094 | 591, 1,011 | 613, 973 | 715, 1,060 | |
| half load: MB a batch | 109.5 | 105.8 | 105.0 | 104.4 | |

It costs up to a tenth more calls, since fewer pieces share one. We built it to rescue the writes, and it did not:
[full-size.md](full-size.md) says what did.

## Overload

At twice the load that the cluster could take, the first version delivered 41 batches/s of its 58, and its writes fell 8 s
behind. Batches started with little time left, did most of their work and were thrown away. A server cannot stop that cheaply,
since by the time that it refuses one call, 50 others have done their part. So a process now has at most one more large batch in
flight than it has cores, and refuses one, before its first call, that would be late anyway (`client/src/admission.rs`). Servers
keep a limit on calls, and refuse a batch's first call before any later one.

## Every trainer in one partition

Locality then works against us: a third of each batch is on three servers. The choice of replica moves those servers' other
partitions away, and that gave 29 batches/s against 38 with hash partitioning (16 servers, one run each).

The second design uses the cache. A row's worth is its rate of reads times the *price* of its partition, which is the queue at its
least crowded replica over the mean, from 1 to 4. With homes spread evenly every price is 1, so nothing changes. It made 85, 80 and 67
batches/s against 87, 78 and 52 with hashing, on larger machines and with the window too, so the gain is not the price's alone. Splitting one
piece among its three replicas was not built: it would shorten a batch's wait, but the three servers would have as much to do.
