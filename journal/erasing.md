# Erasing nodes

**Problem.** A person's data could not be destroyed, short of exporting and importing the whole graph. It is in rows, lists, sealed segments, logs, stored writes, parity, earlier checkpoints and the table of strings.
An earlier build scanned every list while writes waited, and overwrote rows in files that repair and backups take for immutable.

**Decision.** An erasure has three stages.

1. *Trace.* The gateway asks replicas for the nodes' own lists, and so learns the *spots*, the lists and times, that have entries to hide. No write waits for that.
2. *Hide.* It commits an epoch of its own, whose parts name those spots. Replicas hide the entries with the [holes](removing.md) that removals use, and also look at what was written since the trace.
   Over 65,536 entries of a partition take several epochs, or *steps*. In earlier epochs the entries keep their places, and reads give a *blank* for each.
3. *Purge.* Each replica writes the affected files again under new names, as one more kind of compaction. `Cure` in `graph/src/replica/erasing` names every kind of file, so a new kind does not compile until it has a cure.
   Each server tells the catalog up to which erasure its whole folder is clean. The call returns when all running servers have, and those are a majority of each partition.

**Result.** See [benchmarks/erasing](../benchmarks/erasing). `python/tests/test_erasing.py` searches every file for planted bytes, and compares a seeded life of a graph with a twin's. `shoal check --erasures` does the like under faults.

## How each known failure is designed out

| failure | now |
| --- | --- |
| Frequent erasures starve each other | A purge has a fixed target. Later erasures share the next purge. |
| Large writes starve | A write that an erasure overtakes commits again at once, unless it names an erased id. |
| Strings survive | The table of strings is a graph, and gets an erasure of its own. The catalog remembers that this is owed. |
| A refused or repeated write stores the string again | Writers leave erased strings out. The gateway refuses to create a node without its string, and only then is that stored. |
| Caches keep rows | Caches are by handle, and no answer gives an erased node's handle. A call names the last erasure that its client knows, and a replica without it refuses. |
| Prefetched batches keep rows | A loader asks about erasures if it has heard nothing for 2 s, and no purge ends in less than 3 s. |
| A live read fails because a replica is ahead of it | It moves on to a later epoch. Only a replay raises `Erased`. |
| A server that was away serves the node | Its replicas refuse reads until they are purged. |

## Whole or not at all

The first build traced and hid by turns, 131,072 spots at a time. It [outgrew the memory, and could stop halfway](bugs/erasing_a_hub_outgrows_memory.md).

Now the gateway traces everything first, and keeps each spot once with the number of its entries. That gives the memory that every server needs in all, which it asks about before the first step.
It also gives steps of a bounded number of entries, in which each list comes up once. The first step puts the order in the catalog, and the last takes it out.
A gateway works on it only while it has [the catalog's lease](bugs/every_server_takes_over_one_slow_erasure.md). Whoever takes over traces again, and replicas pass over the entries that are hidden already.

| option (reasoned about) | why not |
| --- | --- |
| Hide the nodes first, and give their entries holes afterwards | Live draws would meet blanks meanwhile, and so not be those of a graph without the nodes. |
| Hold a promise of all the memory from the first step to the last | A restart loses it, so the erasure must be able to wait for room anyway. |
| Let each replica take only so many entries of a step | The gateway would have to ask what is left, and an older replica would take them all. |
| Undo the steps if a later one is refused | Those epochs have been read. |

The first version of that question took a server that was silent for a second to have the room, as writes do. On three busy cores all were, and an erasure of 4 million entries stopped halfway under a limit of 700 MiB.
A majority must now say yes.

Four more things took memory without a price.

- Each step rebuilt a list's holes through three copies, which is 200 bytes a hole for a hub's own list. It now writes the one new array, and that is priced.
- If the log had been cut since the trace, the last step took every entry again. That also made a replica's log depend on when it had been cut.
- A trace never stopped among entries of one time, so a hub with coarse times came in one reply.
- A replica's estimate of the memory to open it left out its holes.

An order that is taken over must not erase a node that was created anew. So whichever erasure finishes an id takes it out of all the orders.

## Steps that do not grow with the hub

The last step must also take what was written after the trace. It read that from the log, and [searched every list](bugs/last_step_of_erasing_a_hub_stops_all_reads_and_writes.md) if the log had been cut, which a hub's own holes brought about.
Now the first step goes to every partition, and replicas note from then on where the nodes get new entries. The gateway fetches those spots, hides them in further steps, and asks again until one step is left.
The notes are only in memory. The log or a search gives the same entries, so a replica that has restarted still saves the same files.

| option (reasoned about) | why not |
| --- | --- |
| Make writes that name the nodes wait | One record would hold up its whole feed for minutes. |
| Hide such entries as they are applied | The set of nodes would have to be saved, and a merged relation's repeats judged against it. |
| Keep the log from the trace on | Compaction is what frees the memory that the steps need. |
| Trace the own lists again from the clock | It does not cover relations without times, or without a reverse. |

The nodes' own lists get no holes, since each step copied them. Their entries must still be counted by time, exactly once, however often a step is repeated. So each such list has a time up to which it is counted, which only rises, and never passes the clock.

Two things still grow. A step goes through the whole list of a neighbor in a relation without times, and the last through the own list in an undirected one, to count its self-loops. Both only compare handles.

## A history on disk

Hiding 1,000 nodes of H within 5 s was tried, and [missed by far](../benchmarks/erasing#size-h). A hole is kept for each entry, and both its cost and its memory follow from that.

| measured | result |
| --- | --- |
| a twentieth of H in memory, on one server with three busy cores: 400 nodes with 1.7 million entries at both ends | 9.8 s, and 4.5 µs of CPU an entry |
| the same, by function | flat: 7% searching segments by time, 4% copying, 4% in the map of counts by time, 2% sorting at the gateway |
| H under 750 MiB, with trainers on the servers' host | neither refused nor hidden in about 250 s. The servers held 11 GB, probably the trainers' shared matrices, so the run says little |
| H under 1,500 MiB, over sockets | still hiding after about 100 s |
| the least limit at which one server took 2 million timed entries, and its peak | 480 to 510 MiB, and 220 to 330 |

H's 3.9 million entries would thus take 17 s of CPU on each server, even in memory. On disk, each is found by its list and its time, and then counted, one list after another. The time was not broken down there.
Their holes and counts take about 110 bytes each, where a sealed entry takes under one. So H's own limit has no room for them.

Tuning would not close that gap. These were reasoned about, and not built:

- A segment could get a bitmap of its erased entries, made by one sequential scan and kept on disk beside it. That is 2 GB to read on each server, in place of millions of searches.
- To hide within 5 s whatever the size, the nodes must go first, and live draws must pass over blanks until the holes are there. Batches of those epochs would not be those of a graph without the nodes.

## Strings of writes that are under way

| case | decision |
| --- | --- |
| A write names an erased string | It is left out at first, and stored only once the catalog has found nothing else wrong with a write that creates its node. |
| An ingest has read a record, and its string is erased before the write | The record creates the node anew, as it would have a moment later. Dropping it would make the graph depend on how far the ingest had read ahead. |

An ingest has only the integer by then. For standard input it keeps the last million strings. Files may be sorted hours ahead, so it reads those again, from its bookmark.

## Options

These were reasoned about and not built.

| option | why not |
| --- | --- |
| Encrypt each node's data, and destroy the key | Every row read pays for it, and the keys need erasing in turn. |
| Overwrite rows where they lie | A peer or a backup that is copying the file must begin again, without bound. |
| Drop the entries from earlier epochs too | The degree would change, and with it every replay that touches a neighbor. A blank changes only those that picked it. |
| Fail every read that an erasure overtakes | Long batches starve. A batch is read again once, and further only if it held one of the nodes. |
| Flush clients' caches | Every trainer would run cold after each erasure, for bytes that nothing can read. |

## What the first tests found

- A save of the nodes kept the older files of erased nodes, and a restart loaded the oldest. So later erasures were undone. `shoal check --erasures` found it after a power loss.
- A purge gives a file a later epoch in its name, so nothing may infer from that name when its rows were stored. The loading of sealed rows did.
- A restore to an epoch before an erasure took the strings from further on in the log, and so lacked the node's. It now stops them before that erasure.
- A new file of the log absorbs small earlier ones, and so carried erased edges past the end of a purge. It now absorbs none until the purge has had them deleted.
  The same bug left them under `earlier/`: such a checkpoint stays if its manifest says that it is purged, after the replica itself has dropped that file. `graph/tests/graph/erasing.rs` fails without the fix.
- A backup may be from before a purge, so a restored graph had erased bytes for some seconds. The command now waits for its purge.
- An erasure in a graph that was swapped out waited for feeds that had gone on elsewhere.
- A search for eight planted bytes, four of them zeros, once matched a parity file whose own file lacked them. That is probably chance, since parity combines blocks. Plant longer marks.

## Switches

`wait=False` is off because the files hold the nodes when the call returns. `allow_erased` is off because a replay would silently have other bytes. `shoal check --erasures` is off so that a seed keeps its load and faults.

## Still open

- `shoal check --erasures` erases in a second graph, so the oracle does not model erasures, and no restore is among its faults.
- A restore to an epoch before an erasure does not erase again.
- `shoal check --erasures --time --servers 5 --seed 4` has failed in two runs of three, both on shared cores of a machine with a load of over 100. From its ninth or tenth fault on, calls outlasted their timeouts, and each new leader
  of the catalog stepped down for want of answers within 800 ms. The second time the cluster was not healthy after 60 s. No answer was wrong. Starved cores would explain that, but it has not been shown.
- A seeded mixture of removals, weights, erasures, feeds, windows, restores and exports ran 314 seeds, and 296 agreed with its model to the end. Two found [a bug of exports](bugs/copy_drops_the_other_end_of_an_erased_link.md), and one matched
  four bytes in a parity file. Fifteen timed out at loads of 100 to 250. In three of those, a purge had not ended 100 s after a `backup --follow` was killed. All three had `--row-step` and `--drop-idle`, as only 11 seeds with erasures had.
  Two were played again to their end, and it did not recur. The cause is not known.
- All entries of one spot go in one step, so an erasure is refused if a server cannot give 360 bytes to each of those at once.
- While `shoal backup --follow` runs, some erasures take about 30 s in place of 6 s. If it is killed, a purge waits for the minute in which the log is kept for it.
