# What is worth waking someone for

**The problem.** Clients do not notice one failed server, so an operator must be told before a second one fails.

**The decision.** Any server builds a status from reports by all the others. One failure is a warning, and only what clients notice is critical.

**The result.** The status works without a catalog majority, and takes 80 ms for 64 servers on one machine.

## Background

Shoal hides one fault from its clients, so the first fault shows only if we go and look. The second stops
a partition.

| question | chosen | set aside (reasoned about) |
| --- | --- | --- |
| Who makes the status? | Whichever server is asked, from its mirror and a report by each of the others. It takes 80 ms for 64 servers on one machine. | The catalog's leader, which is missing just when a status is wanted. |
| What are `nodes` and `edges`? | The replicas' own counts, and the catalog's only while a partition is away. | The catalog's alone. It cannot know that two writers created the same node, or that an edge was merged. |
| What is lag, for an alert? | For each replica, the same number that a batch read there would carry. | Epochs behind the newest, which is zero on a server that is cut off and has heard of nothing newer. |
| When is a server ready? | When it counts for everything that it holds, so that the next may be restarted. | When it takes calls. A rolling restart would then stop two replicas of a partition. |
| Does the disk work? | The server tries a small write of its own every two seconds. | Counting failed writes, which says nothing on a quiet day. |

The last was missing at first. A server without a seat goes on answering reads on a full disk, and its partitions go on taking
writes without it, so nothing in the status said that they had no copy to spare.

One dead server is a warning and not a page, since the cluster replaces it in five minutes. A server that answers but cannot
write is *not* replaced: a full disk is usually full everywhere soon, and moving its replicas would fill the next.

## Days left

| question | chosen | set aside (reasoned about) |
| --- | --- | --- |
| Who forecasts? | Each server, from a sample a minute, so that `shoal status` and the page have it too. | Prometheus alone, which not everybody runs. |
| From what? | The room that was really left. It counts row versions, pins and other programs' files, and levels off under a window. | The rate of writes times a size for each edge. It would be there from the first minute, and wrong under a window. |
| Which trend? | Between the medians of the first and the last third of up to a day. | Least squares, which a compaction's second copy pulls about. |

The samples are forgotten when a replica comes or goes, and at a restart. So a forecast is missing for 45 minutes after either.

## The status page

The page is three static files, and draws the same JSON that `shoal status --json` prints. A browser cannot send a token when it first loads a page.
So the files, which hold no data, are open, and the JSON needs the read token. We set aside a cookie, which the browser would also have sent to every other port of that host.
At 256 servers a table cannot be read, so each server is one cell and one bar of each chart, in the order of their zones.

**How many servers to bring back.** With three of five members down, the status asked for "3 of its members", which was the size of a majority. The obvious correction, one, is
wrong for a server that was killed: a member that restarts must hear from three others, so two have to be started. The status cannot tell a pause from a crash, and gives both numbers.
