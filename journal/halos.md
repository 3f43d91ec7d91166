# Halos

**The problem.** Other systems save traffic by copying the nodes just across each partition's boundary, which is called a halo. Would that help Shoal?

**The decision.** We built halos of rows and of neighbor lists, measured them, and removed them.

**The result.** They saved at most 8% of the bytes, which the same memory also saves as cache, and they doubled the servers' CPU time.

## Background

A batch leaves 60 to 100 MB to fetch, in five rounds. The usual answer is a *halo*: a server
copies what lies just across its partition's boundary. We allow it a quarter as much as its own data. Does
that pay, when a server has three partitions already and a trainer's cache fills with what it reads?

**It does not, and there are none.** Commit `622eb4f` has them, with the script for the runs, and `5483fcd`
removes them.

## What was built

A server chooses its halo from its own lists, and asks every owner ten times a second what was written. It
answers for any epoch of the last three seconds that it has heard through. For any other it holds nothing, so
it is exact and nobody waits. Servers offer an epoch that their halo has reached, so that it can be used.

- **Rows:** those that the home partition's lists point to most. A trainer on the same host gets them through
  shared memory, before its cache. One elsewhere asks its home's server for what its cache lacks.
- **Lists:** a server that has drawn a neighbor whose list it has draws from that too, for the next hop. The
  *boundary* halo has the lists that are pointed to most for their length, and the *hub* halo those pointed to
  most. With *no halo* it carries on within its three partitions.

## The result

A tenth of L, which has the same shape: 64 servers, and a tenth of the nodes, edges, seeds and written edges.
Three trainers made 40 batches a second. *Apart*, each has its own cache and only sockets. *Beside*, they are
on one server's host and pool their caches, and only what leaves that host is counted. All 18,479 batches were
right. The graph grew from run to run, so bytes are for each node of a batch; its row is 256.

| bytes a node; calls | apart, shuffled | apart, home | beside, shuffled | beside, home | rounds | servers' cores |
| --- | --- | --- | --- | --- | --- | --- |
| as it is | 182; 159 | 158; 129 | 143; 153 | 101; 124 | 5 | 4.5 to 5.7 |
| rows | 189; 161 | 162; 130 | **138**; 155 | **93**; 123 | 6 | 10.8 to 11.7 |
| carrying on, no halo | 182; 159 | 158; 127 | 143; 154 | 103; 124 | 5 | 4.8 to 6.3 |
| boundary lists | 182; 159 | 158; 128 | 143; 154 | 101; 124 | 5 | 7.4 to 9.4 |
| hub lists | 182; 161 | 158; 128 | 143; 153 | 102; 124 | 5 | 8.7 to 9.2 |

Each is one run of 4 s on a busy machine, so the CPU is rough (every run: `git show f4dec0a:benchmarks/bytes/halos.tsv`; three
stalled, and were made again). A trainer's own CPU was 13 to 20 ms a batch throughout. Any halo makes a batch 80
to 110 ms staler. One seed takes five rounds and 61 to 67 calls with any lists, and six rounds with rows.

**Rows pay in one place:** trainers beside their server, by 8% of the bytes with home seeds and 3% with
shuffled ones. But that is only what the memory is worth. On recorded batches of L, the same million rows added
to a pooled cache save 8% and 7%, with no round, no staleness and no work on the server. Where a host has memory
to spare, raise `cache_bytes`. For a trainer elsewhere a row crosses the network whichever server sends it,
and asking the halo first only adds bytes.

**Lists pay nowhere.** They can save only the naming of a hop's nodes, which is 0.4% of the bytes, since the
draws must still come to the client. A round is saved only if *every* node of a hop was carried, and 31% of
edges are cut. The lists were used: on a smaller graph, a batch of two hops sent 37.6 kB in 132 calls as it is,
34.1 kB in 128 carrying on, and 33.7 kB in 124 with either halo. So most of that little needs no halo.

The upkeep is what sinks them. Every server must hear from every partition, whether or not anyone is reading,
and that doubled the servers' CPU. It grows with the square of the cluster.

## What went wrong

The first row halo made a batch beside its server 47% *larger*. Its call was silent for long enough to be
hedged, the client then avoided that server, and the rows of its three partitions came over the network too.

The halos were not tuned, and take about twice the memory that they are charged for. Tuning would change
neither the bytes nor the rounds.
