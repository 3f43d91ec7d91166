# Idle nodes and feeds

This design was built in c9c83539, and [undone](#why-it-was-undone) before any release had it.

**The problem.** With `--drop-idle`, [the speed of feeds decided whether a node was dropped](bugs/idle_node_keeps_or_loses_its_row_by_the_speed_of_feeds.md). When a fast feed names a node
that would have gone by that feed's own time, nobody knows yet whether a slower one will name it in between.

**The decision.** The write is taken, and the owner notes a *gap*. A slower feed may fill or shorten it. If the window passes its start, the node begins again at its end, in the same slot.

| option | why, or why not |
| --- | --- |
| Drop the node at the commit. | A row is lost if a slower feed fills the gap. |
| Make the write wait. | One thread may serve several feeds, and two writes that overlap in time would wait for each other. |
| Move the node to a new slot. | Its rows would start afresh at no cost. But its waiting edges would have to move, and edges without times are in the old slot's lists already. |
| **Begin again in the same slot.** | The old edges have left the window, so lists need no change. Reads must pass over the old rows. |

The first three were rejected on paper.

## When there is a gap

Our first rule compared the record's own time with the node's last. That would have cleared nodes which every order of writes keeps today, and a graph with one feed would have differed from one with none.
So a write keeps its nodes from the time that its own feed had reached, which the catalog logs. In a sequence it is the time of the record before. The result is that of the order in which no other feed is slower.

## Reads

Whether a gap has ended a life follows from the epoch's horizon, so nothing is written then (`graph/src/nodes/rebirths.rs`). The gap holds the first rows, since the store would show them only from the next row step.
The node keeps its handle, and a client's cache named a version by its handle and step. It now names a first row by its node's creation. A client of an earlier release can still get the old row from its cache, within that one step.

## Checks

The simulation's model now keeps what each write says of a node, and derives the node's life and rows from those in no order. It had copied the service's steps before.
The test of interleavings demanded that no read changes when the feeds are removed. That is false for a read after the clock of a node that begins again, so it leaves out just those.

## Cost

These follow from the code, and were not measured.

- With feeds and `--drop-idle`, applying a write looks up each of its nodes in two more hash tables.
- Each change to a node's gaps takes about 350 bytes and its first rows, in memory, until the gap's end has left the window. Writes do not reserve that.
- While a partition has any gap, its reads as of a time take the slower path that waiting rows take.

## Why it was undone

Within minutes, a tester found three ways in which an active node lost its features. The old bug only keeps features too long, so it is the lesser one.

| find | what happened |
| --- | --- |
| `payment_without_create_missing_zeroes_its_account` | A fast feed's edge was acknowledged, and its account later turned to zeros. A feed that keeps pace gets `UnknownNode`, and sends the row. |
| `keep_rows_ahead_of_the_clock_leaves_an_active_node_with_zeros` | A fast feed's row was left out, since the node had one. The gap then cleared that one too. |
| `longer_window_still_clears_a_node_that_was_never_idle` | `set_window` did not close the open gaps. |

An export did not hold open gaps either. The first find is a fault of the design: a writer cannot react to a refusal that is decided only after its acknowledgement.
