# Export through the read path, and ingest by a bookmark in the catalog

**The problem.** Users need a consistent backup of a live graph, and a way to stream files into it that survives being killed.

**The decision.** An export reads one pinned epoch as a trainer would. An ingest keeps its position in the catalog, which moves it atomically with each write.

**The result.** An export survives a server's failure, and an ingest that is killed and run again writes each record exactly once.

## Background

These choices were reasoned about. Only the winners were built. The sections on times came later, from bugs that an independent audit reproduced.

## Where an ingest keeps its place

An ingest that is killed must neither lose nor repeat an edge. A write's key makes *one write* safe to
send again, so the first plan was keys made of offsets, and a file of progress.

| option | fails when |
| --- | --- |
| replay everything, with keys made of offsets | the first keys are over an hour old, so on any long run |
| a file of progress, synced before each write | the process dies with a write in flight and is back after an hour, such as on Monday; or the file is lost with its machine |
| progress as the row of a special node | never, but the user's graph gains a node |
| **a bookmark in the catalog, moved by the commit** | never; it costs the catalog 50 lines and a bounded table |

With keys, the input must also be cut into the same writes each time, so a trickle on standard input
could not be flushed as it comes without first recording the cut. A bookmark moves by compare-and-set, so
writes may be cut anywhere, a late write from a dead process is harmless, and so are two copies at once.
The test runs two copies against each other, kills both eight times, cuts the cluster's power twice, and
requires one list of 30,000 entries in the input's order.

The bookmark holds a count and a digest of the records so far. Without the digest, a file that had been
rewritten under the same name would be passed over in silence. The price of compare-and-set is one write
in flight for each name, so writes grow to 1 MiB when the input is fast.

## How an export reads

| option | for | against |
| --- | --- | --- |
| copy checkpoints, and convert them | fastest | needs the servers' own rights, the file format in the client, and a checkpoint at that epoch |
| a streaming call of its own | few round trips | a second way to fail over, to check a majority and to check a token |
| a fanout of -1 on every node | nothing new | a hub's list must fit one batch, and nothing lists the nodes |
| **two more kinds of read: a stretch of nodes, a stretch of lists** | hedging, failover, rights and the promises come with it | a few round trips for each page |

Lists are read a stretch at a time from all of a page's nodes at once, and the stretch grows as the
short lists end, so no page exceeds a million entries whatever the degrees. Lists hold handles, so the
far end's id must be asked of its owner. An undirected edge is kept at the end with the lesser *handle*,
which is known before asking, and so halves those look-ups.

The export pins its epoch, since a large one outlasts retention. A pin has no lease, so `kill -9` leaks
it. Its name is made from the folder, so that the retry takes it over.

## A folder that gains files

Progress is a count of records and their digest, so a new file that sorted before an old one made the ingest refuse. Its advice, a new name,
wrote every edge twice. Comparing numbers in names as numbers cures `month=10`, but not Spark's random file names, a late file for an old month,
or a nodes' folder that grows after edges were read. A bookmark for each file would cure those, but would silently write a renamed file again.
So the digest stays the only judge, and each run also saves the order of its files, at four bytes a file, as a hint for the next.

In a graph with times, the files of nodes and of edges are merged, so a new file of edges also changed the order of the old records, and was refused. The saved order now
marks where each run's files end, and only the files of one run are merged.

## What an ingest stores must not depend on its writes

An ingest cuts its input wherever it happens to have caught up, and each cut changed something. A write's edges may come in any order, so a late record kept its own time
only if it shared a write with the one that overtook it. A write's rows take effect before its edges, so with `--create-missing` a node's row after its first edge was refused
in a backlog and taken line by line. A refused write also took its good records with it. The rule is now that a write stores what its records would, each written alone.

| option | against |
| --- | --- |
| end a write before any row of a node that it has named | a payment followed by its accounts' new rows is the usual input, and makes every write one payment |
| ask which nodes exist, and add the rows of zeros in the command | it races with other writers, and the zeros and the next row often have the same time, which a write may not hold |
| let `create_missing` add zeros before a row that is later than the node's first edge | it cannot tell a row before an edge from a row after it, when both have one time |
| **a write may say in which order its records come (`sequence`)** | one more field, and the first option is still needed until a cluster is upgraded |

The command gives each record the latest time so far, and begins a write at any record that `--max-late` or `--max-jump` would refuse alone. It halves a refused write until one record is left.
With `--drop-idle`, a node can go idle between two records of one write. A replica cannot end a node's life and begin another within one write, so the gateway refuses such a sequence, and the halving does the rest.

## An export that can be ingested

An export was in the order of its partitions, and an ingest gives a late record a later time, so 136,000 of 200,000 edges got a wrong one. The ingest cannot sort, since its input may be a stream that
grows and its progress is a count. So the export sorts: runs of 32 MiB go to a scratch file, and the files are merged from them in parallel, each for its own range of times. A merge straight from the
servers would need no disk, but one open cursor for every node.

Three more things stood between an export and the same graph.

- A node's first row may be replaced at its own time, as after `create_missing`, and the end of a labelled edge must still get it. The export left it out, because an import refuses two rows with one time. Taking such rows in the
  order of the input would let every accidental duplicate through, and moving the first row a tick back would create the node too early. So a column marks the first row.
- With `--drop-idle`, the edges that kept a node alive have left the window, so replaying its old row dropped it before its next edge. Such rows are exported with the horizon as their time.
- An import could not make an empty graph, and old rows can be further apart than `--max-jump`. Hence `--empty`, and an ingest that moves the clock over an export's own gaps.

## Many versions of a row

A page asked 16,000 nodes for their next version, and the server read and checksummed all of each node's versions to find it. With 200 versions that is 200 times the work. Now the server reads only the rows that it sends, and
each stretch of versions is as long as all before it, so counting past them adds up to about twice the versions, as long as a node has no more than a page of them.

## Sequences on a graph that drops idle nodes

The model-based test used to leave these out. Once it drew them, 187 of 600 seeds had a valid sequence refused, because a replica that was behind made a node seem nearly idle. A gateway now
looks again, at the newest epoch, before it refuses.

Reading that check showed a wrong answer too. It ignored nodes that were missing, although another write could create one before the commit, and it could then go idle part way through the sequence.
A missing node now counts as active at the clock that its replica had. With that taken out, 500 random seeds still passed, so a scripted test plays the race.
