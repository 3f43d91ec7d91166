# Several graphs in one cluster

**The problem.** A cluster held one graph for life, so a new feature column meant a new cluster.

**The decision.** Each graph gets a whole copy of the one-graph machinery: a `Catalog`, a mirror, replicas, a store of parts and a
gateway. A root catalog with no graph decides the roster and the names. All catalogs live in the one Raft group, and apply the same entry.

**The result.** The write path, the replicas and their simulation did not change. Graphs cannot leak keys, pins or epochs into each
other, because no table holds two of them.

## Options

| option | why not |
| --- | --- |
| A graph id in every command, record and table | It touches nearly every file of the catalog and the server, and one forgotten id mixes two graphs. |
| One sequence of epochs for all graphs | A quiet graph's epochs would expire because another is written to, and each graph must have its own. |
| A Raft group for each graph | Elections, seats and restores would multiply, and a swap would span two groups. |
| A stream to each mirror for each graph | Simpler by a few lines, but it doubles the messages of a cluster with one graph, and names and graphs could be seen at different moments. |

## What is shared, and what is not

- The roster is copied from the root into each graph's catalog within the same entry, before its commits. So a commit still meets every restart
  that precedes it. A drain is refused if any graph refuses it.
- The memory for rows is divided among the replicas of all graphs.
- The reserve of disk is each graph's own, so the largest graph stops taking writes first. Placement balances each graph alone: many graphs with
  fewer partitions than servers crowd the same servers.
- Every entry advances every graph's catalog, and wakes its tasks on each server. That is why there are at most 128.

## A wrong first guess

A pickled client first connected again by name, and so failed after a swap. It now asks for the graph that has its history.
