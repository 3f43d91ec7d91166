# A committed write cannot fail late

**The problem.** A replica is a pure function of the log, so a write that one replica cannot apply stops all three. An independent audit made one: on a
`--drop-idle` graph, `keep_rows` for a node that existed counted as activity in the directory, but not at the node's owner, which never saw the row. The owner
dropped the node, the directory went on giving out its handle, and the next edge to it was acknowledged. Each replica took the failure for a damaged disk, stopped
answering and tried to copy the others, for ever. The limit of 2^30 row versions was checked in the same place, and would have ended the same way.

**The decision.** Applying has no limits left, and returns only a disk's error or a broken invariant. After a broken invariant a replica *halts*: it keeps its
files, answers for the epochs before, and pins the last of them. A random test draws every field of a write with every option of a graph, beside a model.

**The result.** With the `keep_rows` bug put back, 42 of the test's 100 seeds fail. With the bug of a reused slot put back, 17 do. It found two more bugs, which are
described below. [benchmarks/faults](../benchmarks/faults#planted-bugs-simulations-and-models) lists the runs.

## Where the limit on versions is checked

| option | verdict |
| --- | --- |
| In the catalog, with the limits on nodes | Reasoned about. It can count what is written, but only replicas know what has been pruned. |
| Nowhere, with an index and locations of 64 bits | Reasoned about. Every version would cost 8 more bytes, for partitions with over 24 GB of index alone. |
| When a part is stored, as for a full disk | Chosen. A write without receipts cannot be committed, and no format changes. |

Writes that are already stored can take a partition past the limit, so the real ceilings must lie well above it. The index numbered its records in 32 bits, and arrays that
double can waste three records in four, which left no margin at all. It now uses 33. The documents promised 4.29 billion nodes in a partition, and now give the true figure.
An epoch was also refused if it had 2^24 rows in one partition, which a few of the largest writes of narrow rows could reach. Only one node's rows need to be numbered within an epoch,
so that is what is checked now. No test has a billion versions: only the refusal itself is tested.

## What to do with an epoch that cannot be applied

| option | verdict |
| --- | --- |
| End the process, as for other broken invariants | All three servers would end at every start, and take their other partitions and graphs with them. So even a panic while applying only halts the replica. |
| Skip the write | Its parts in other partitions have been applied, so the epoch would be torn. |
| Halt, and go on serving | Chosen. |

Halting alone was not enough for an export, for three reasons. The other partitions go on, and would forget the last common epoch after the retention time, so the replica pins it.
A restarted replica answers nothing until it has caught up, which a halted one never will, so it is excused. It still reports its start epoch, so clients do not take its answers for the newest.
And `shoal export` asks for the newest epoch, so it now looks at the status first.

Our first design had one pin of a fixed name. Two partitions that halt at different epochs would have had to take it from each other, and a pin left over from an earlier fault would have
made an export lose weeks. Each epoch now has its own.

If the epoch has already expired when the replica halts, there is nothing to pin, and no epoch at which the whole graph can be read.

## The test

`crates/server/tests/simulation/combinations` runs real gateways, replicas and the catalog's state machine. Earlier models stood on either side of the bug: the one in the graph crate made its own parts,
and the simulation of faults had no times. This one has 14 ids and windows of at most 25, so that nodes go idle, slots are reused and the horizon falls on the boundary of a step all the time.
It also predicts refusals, so a write that is refused without a reason fails it too. It found:

- **Replicas disagreed about a node's first row,** in 11 seeds of 100. That row was kept until the horizon had *passed* the next one's step. Pruning is not durable and the imported file is never rewritten, so after a
  restart a first row came back beside a much later version, and an export showed it again. It is now kept while its own time is in the window, which does not depend on what comes after it.
- **A key that was sent again was refused,** in 3 seeds of 100, if the graph had string ids and one of the write's nodes had gone idle. Only `UnknownNode` looked the key up first. Now every refusal that depends on the graph's nodes does.

The reused slot had a cause of the same kind. On opening, a replica dropped the versions before the last one that was marked as a node's first, but that one may have been pruned. It now drops those
that are older than the node's birth. The new rule for first rows alone would have hidden this bug from every read, so the test also asks for versions from before the window, and checks whose they are.
