# Erasing nodes

**Problem.** A person's data could not be destroyed, short of exporting and importing the whole graph. It is in rows, lists, sealed segments, logs, stored writes, parity, earlier checkpoints and the table of strings.
An earlier build scanned every list while writes waited, and overwrote rows in files that repair and backups take for immutable.

**Decision.** An erasure has three stages.

1. *Trace.* The gateway asks replicas for the nodes' own lists, and so learns the *spots*, the lists and times, that have entries to hide. No write waits for that.
2. *Hide.* It commits an epoch of its own, whose parts name those spots. Replicas hide the entries with the [holes](removing.md) that removals use, and also look at what was written since the trace.
   Over 131,072 spots take several epochs. In earlier epochs the entries keep their places, and reads give a *blank* for each.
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
- A search for eight planted bytes, four of them zeros, once matched a parity file whose own file lacked them. That is probably chance, since parity combines blocks. Plant longer marks.

## Switches

`wait=False` is off because the files hold the nodes when the call returns. `allow_erased` is off because a replay would silently have other bytes. `shoal check --erasures` is off so that a seed keeps its load and faults.

## Still open

- `shoal check --erasures` erases in a second graph, so the oracle does not model erasures, and no restore is among its faults.
- `shoal ingest` stops, and must be run again, if a string is erased between its look-up and its write. gRPC's `Write` stores an erased string even for a repeat.
- A restore to an epoch before an erasure does not erase again.
- `shoal check --erasures --time --servers 5 --seed 4` failed once on three cores of an overloaded machine. After a server was replaced, reads timed out and the catalog kept electing leaders. No answer was wrong. The cause is not known.
- Hiding one hub of two million edges took a server past its limit of 400 MB. A large erasure that runs out of memory stops halfway.
- While `shoal backup --follow` runs, some erasures take about 30 s in place of 6 s.
- If two strings collide in 63 bits and the first is erased, the second is no longer found under its id.
