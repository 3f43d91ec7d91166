# What waits for the clock

**The problem.** Before [feeds](feeds.md), the clock was the latest time written, and much of the code still assumed so. An independent review showed 23 ways in which that
lost a row or showed the future. Only edges with times were the same whichever feed was faster.

## Rows and new nodes

| option | why, or why not |
| --- | --- |
| Count the slower feed's row as superseded. | Nothing is lost in silence, but the graph still depends on the feeds' speed. |
| Insert it among the stored versions. | The index, the files and the sealed steps all rely on a node's versions being in the order of both time and epoch. |
| Create every new node at the clock. | It would be a negative before it existed. Format 12 does so, and moves the row back too. |
| **Keep what is ahead beside the store, as edges are.** | The store does not change, and a graph without feeds has nothing there. |

The others were rejected on paper. A row is stored in the epoch in which the clock reaches it, and reads find it in its table's *waitlist* until then (`graph/src/waitlist.rs`).
A node's creation waits in the same way, so a slower feed can bring it forward, and earlier epochs keep the time that they had.

The hard part was the first row. It does not wait for the next row step, and without a `row_time` it has the time of its node's first edge, not its write's last. Whether a row
is the first is not known until the clock has passed it. So it waits in both forms, each with the condition under which it holds.

## Edges without times

Their lists are in order of commit, and must stay so, or batches without a time would change. So their dates are in a table beside the lists, in order of time (`graph/src/dates.rs`). A draw as
of a time is made among that table's first entries. Entries that were imported without `known_at`, or written before format 13, have no date, so stored graphs give the same bytes.

A client before format 13 sends no times with such a draw, and so got every edge. The test of rolling upgrades found that the two releases' clients disagreed. A server now refuses that draw at an epoch
that has dates, and serves the old client's other reads as before.

## Who dates a record

The gateway dates a write's records among themselves (`server/src/gateway/times.rs`). The catalog logs the clock and the latest time before the write, and the replicas settle the rest from those (`graph/src/replica/dating.rs`).
The catalog logs the latest time only from format 13 on, and that is what switches all replicas at one epoch.

An import has no order of writes, so it shares only `EdgeData::known` with that code. The seeded tests hold the two together: a copy must take later writes as its original does.

## Copies

The first version left exports as they were. The seeded test of copies failed at once.

| option | why, or why not |
| --- | --- |
| Let every imported row after the clock wait. | It needs no column, but a table may have any number of such rows, and waiting rows are in memory. The original has stored its own imported ones, too. |
| **Mark the rows that wait.** | The catalog's limit on what is ahead bounds them. One more column has the other form of a first row. |

An export has every waiting row, even one that a later row of its step hides, since its `row_time` may still supersede another. Rows with the same time become one.

## Cost

These follow from the code, and were not measured.

- A waiting row takes its bytes and 192 more, until the first checkpoint after the clock has reached it. It then [moves to disk](bugs/rows_that_have_waited_stay_in_memory_and_stop_level_feeds.md).
- A written entry without a time takes 24 bytes for good, and 88 for each list that has any.
- A feed that writes only edges without times must pause during a renewal, since a copy would date them by how the feeds happen to interleave there.
- A directed edge adds 16 bytes to the part of its source's partition, which must learn that the node exists.
