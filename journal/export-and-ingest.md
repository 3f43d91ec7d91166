# Export through the read path, and ingest by a bookmark in the catalog

**The problem.** Users need a consistent backup of a live graph, and a way to stream files into it that survives being killed.

**The decision.** An export reads one pinned epoch as a trainer would. An ingest keeps its position in the catalog, which moves it atomically with each write.

**The result.** An export survives a server's failure, and an ingest that is killed and run again writes each record exactly once.

## Background

These choices were reasoned about. Only the winners were built.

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
