# Feeds

**The problem.** Writers that are each in order of time made each other late, so reads as of a time lacked most of a backlog. The clock must wait for the slowest. But a list only
grows at its end, in order of time, and one feed's write of the times 0 to 100 may be followed by another's of 50 to 150.

| option | why, or why not |
| --- | --- |
| Hold a write until every other feed has passed its end. | Two writes that overlap wait for each other. So does one thread that serves two feeds, until one is taken for idle and then is late. |
| Split a write at the clock. | It would no longer be in one epoch. |
| Commit at once, and show the edges when the clock reaches them. | A writer would not read its own write, and `ack.epoch` would not hold it. |
| Append in commit order, and sort when reading or merging. | Old epochs are prefixes of a list. Sorting in a merge ends that, and not sorting makes every search slower for ever. |
| **Commit at once, and keep what is ahead beside the list.** | It keeps every promise, and changes nothing for a graph without feeds. |

The first four were rejected on paper.

## Beside the list

Each epoch's entries beyond the clock form a run, and are appended in the epoch in which the clock reaches them. A read takes a list to go on with the entries that were waiting at its epoch.
So a run is kept for as long as such an epoch is readable, which costs about 20 bytes an entry, plus its edge data, for the retention time. Runs are saved with the nodes and replayed from the log.

The first read of an epoch sorts its waiting entries by slot, and later reads share that. A read as of times before the clock needs none of it. With 4,000 entries waiting among 440,000,
a draw took 35.9 million instructions in place of 32.0, the sort included. The sort grows with what is waiting, so live reads cost more while a backlog keeps feeds at the limit.
That was not measured. A search in every run would have cost ten or more for each node, and a second set of tails 32 bytes for every node of the partition.

## Waiting

What is ahead is limited by its count, and not by a span of time, since memory is what it costs and integers have no unit. At the limit only a feed that has not passed the clock may write, and
there always is one. Our first plan had a write wait at its gateway. There it would hold a share of the writes in flight, and could shut out the feed that it waits for. So it is refused, and the
client sends it again. The gateway then asks the catalog first, which also shows that the feed is not idle.

Idleness is counted in catalog time, inside the state machine. So it survives a change of leader, and an election makes no feed idle. The price is that an entry with no command can make an epoch,
which a restore's replay of the log must prevent.

## Two things that we had overlooked

- `--max-jump` was measured from the clock, which would refuse a feed that had got ahead step by step. It is now measured from the latest time.
- A node that the faster feed creates for an edge at 100 may get an edge at 50 from the slower one, and a read as of 60 called it unknown. A first row without a `row_time` is now no later than the clock.

## Checks

The model of a partition, the simulated cluster, `shoal check --time` and the audit each have feeds. The audit's scenario had 14,512 edges ahead and 4,312 late under five faults, and no wrong answer.
In all four no feed goes idle, since a checker cannot know when one did. Idleness and waiting have tests of the catalog and of real servers.

## Exports

An export's import at first started the clock at the latest edge. A feed that was behind was then late for that stretch, so the copy's past differed from the original's, and its window lost edges early.

| option | |
| --- | --- |
| Wait for an epoch with nothing ahead | *Reasoned about.* Busy feeds never have one. |
| Import up to the clock, and write the rest | *Reasoned about.* A crash in between leaves a graph whose bookmarks claim edges that it lacks. |
| **The importer saves the later entries as a run that waits** | Replicas already load such runs. The catalog only needs the last edge's time, from which it measures `--max-jump`. |

The export records that time, and the clock is kept only if the tables still end there. Otherwise an export to which a year of edges was added would keep them all beside the lists.
It needs format version 12. An export holds no list of feeds, and one that is replayed by `shoal ingest` still takes the clock to its last edge.
