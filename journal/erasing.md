# Erasing nodes

**Problem.** A person's data could not be destroyed, short of exporting and importing the whole graph. It is in rows, lists, sealed segments, logs, stored writes, parity, earlier checkpoints and the table of strings.
An earlier build, whose code is lost, starved when erasures came often or the disk was half full, and left strings behind.

**Decision.** An erasure is the last write of its epoch. It hides at once, with the [holes](removing.md) that removals use. Each replica then *purges* its files in ordinary steps of compaction, and each server
tells the catalog up to which erasure its whole folder is clean. The call returns when all running servers have, and those are a majority of each partition.

**Result.** See [benchmarks/edits](../benchmarks/edits). `shoal check --edits` erases under faults, and then searches every file for the rows. It is off by default only so that a seed keeps its load.

## How each earlier failure is designed out

| failure | now |
| --- | --- |
| Frequent erasures starve each other | A purge has a fixed target, and a cursor that only moves on. Later erasures share the next purge. |
| No room on a half-full disk | Rows are overwritten where they lie, from a small file of patches that is committed first. Lists go one stripe at a time. |
| `ids()` and exports of older epochs fail | Scans give a blank in the node's place, and the client skips it. |
| Strings survive | The table of strings is a graph, and gets an erasure of its own. The catalog remembers that this is owed. |
| An ingest stops when its string is erased | The gateway refuses a node whose string is gone, and the ingest registers it again. |
| Prefetched batches and caches keep rows | A loader checks a batch again if it has heard nothing for 2 s, and purging waits 3 s. Caches are by handle, and no answer gives that handle again. |
| Two voters that were cut off go on serving | They are a majority, so the erasure cannot finish without one of them. |

## Options

These were reasoned about and not built.

| option | why not |
| --- | --- |
| Encrypt each node's data, and destroy the key | Every row read pays for it, and the keys need erasing in turn. |
| Copy each file of rows without the row | The import's file is one for each partition, so it needs as much free disk as the rows. |
| Drop the entries from earlier epochs too | The degree would change, and with it every replay that touches a neighbor. A blank changes only those that picked it. |
| Refuse every write that began before an erasure | Large writes starve. One that names none of the erased ids just commits again. |
| Fail every read that an erasure overtakes | Long batches starve. A batch names the erasures that it heeds, and is read again only once. |
| Flush clients' caches | Every trainer would run cold after each erasure, for bytes that nothing can read. |

## What the first tests found

- A server that came back took 60 s to count as clean. It could not tell whether its old stored writes might still commit. The catalog now refuses writes that began before a *finished* erasure.
  That starves nothing, since an erasure finishes only when no running server holds such a write.
- A table of strings that is kept on disk swallowed the erasure, since it takes only new nodes from a write. The purge then ran, found nothing to do, and reported success. Only the search for planted bytes showed it.
- `shoal status` listed every running erasure as a problem. With erasures every few seconds, the checker never saw a settled cluster. It now lists only overdue ones, and servers that are away.
- `num_nodes` came from the catalog's count of all nodes ever written.

## Still open

- **Frequent erasures slow the copying of a replica.** A purge overwrites rows in a file that a peer is copying, and the peer must begin that file again. With an erasure every few seconds, a drain
  missed the checker's 60 s (`shoal check --edits --typed --time --seed 2 --servers 5,3`). Nothing bounds this for a large file. The branch `purge-yields-to-copies` lets each purge wait up to two minutes for a loan.
  That seed passed once with it, on a quieter machine and later code, which does not show that it is the cure.
- **A live loader that drew by weight once raised `Erased`.** It was not reproduced. The loader's two retries at a newer epoch do not list that error.
- **An erasure can take over a minute on any graph.** A stored write that was never committed is kept for 60 s, and the erasure waits for it.
- The others are in [the list of bugs](bugs.md). Two concern relations without times in a graph with times. The oracle missed them because it was written to match the code there, and not the contract.
