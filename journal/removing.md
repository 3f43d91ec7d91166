# Removing edges

**The problem.** A reversed payment stayed in the graph for ever. A removed edge must leave new batches, stay in earlier epochs and earlier times, and leave the draw uniform.
A first version (76a730e9) did that without feeds. An independent review found that with feeds a chargeback hid its payment in the past, which leaks the label, and that one which overtook
its payment was lost. In a relation without times it changed the past. Its oracle had been written to match the code.

**The decision.** The entry stays where it is. Its list gets a *hole*, which says from which epoch and time on the entry is hidden. A draw is made over the degree less the hidden entries, and
its picks are then moved past the holes. So a batch has the same bytes as if the edge had never been there. The holes, their ranks and their tree are the first version's.
[benchmarks/removing](../benchmarks/removing) has the figures.

## How a draw passes over removed entries

All but the last were reasoned about.

| option | why not |
| --- | --- |
| Draw again when a pick is removed | The batch would change when the entry is dropped. A hub that is 99% removed takes 100 tries a pick. |
| A tombstone bit or epoch on each entry | Every list pays its memory, and a draw must count the bits before each pick. |
| Rewrite the list at each removal | A hub of 5 million entries costs 20 MB for each epoch that must stay readable. |
| Tiers of sorted holes, merged as in a log-structured tree | Adding a hole is cheaper, but each pick needs a fixed-point search over all tiers. Reads matter more. |
| **One immutable array of holes for each list** | An epoch that removes from a list copies that array. A read of an earlier epoch or time goes down a wavelet tree, if the holes are over 64. |

## Where the holes are kept

The first version kept them with the stripes, so that a merge could drop the removed entries of a graph without times. That touched the appender, the merge, sealing and the window's count, and its log had to
name a hole in a way that two replicas agreed on while they merged at different moments. Three of its bugs were there.

Here they are a table beside the lists, saved with the nodes, as the dates are. An entry is named by its `known_at` and its number among the entries of that time, which no write, merge or sealing changes.
The lists' own code got one function, for repeats. The price is that a removed entry without a time keeps its place until the graph is renewed.

## Removals that are ahead of the clock

The tree needs the holes that hide from a read to be the first so many in order of removal. That holds only if later epochs have later times, and a fast feed's removal breaks it.
Such a removal can also be brought forward by a slower feed, and the entry can move, since slower feeds put entries before it.

So it is a *mark* until the clock reaches it, and becomes a hole then. A read looks up each mark's position by its time, once for each request. A read as of a time before the clock never looks at marks.

It must also take the earlier edges that a slower feed writes afterwards, whose ends may not exist yet.

| option (reasoned about) | why, or why not |
| --- | --- |
| The write waits until the other feeds have reached it | Two feeds that each have an edge and a later removal in one write would wait for each other. |
| It waits only if an end is missing | The same, and "removing what is not there" would block. |
| Keep it by handles | A missing end has none, and one that goes idle comes back with another. |
| Keep it in the catalog, and have gateways check each edge | The catalog holds no graph data, and each commit would race with it. |
| **Keep it by ids, at the replicas** | A part must then carry each neighbor's id: 8 bytes an entry in a graph with times, which are not stored. If the list's node is missing or may go idle, every partition is told. |

A string id that is unknown gets the integer that it would have, so nothing is stored. If another string takes that integer before the clock reaches the removal, the removal misses. That is one chance in 2^63 for each new string.

## What is refused

A relation that merges repeats drops a repeat when it is committed. If a removal at 50 then arrives after a repeat at 60, the edge should be back from 60, and nobody knows that any more.
So such a relation takes no `known_at`, and thereby no removal while there are feeds.

## Exports

A copy must answer as of every time, so an export has the removed edges with a column, and the removals that are ahead in its description. A table of removals to replay would have been less code, but cannot tell
two edges apart that differ only in their attributes, as when one write replaces an edge. Earlier releases check no version in an export, and would bring the edges back. One of its numbers is therefore a sentence, which they refuse and show.

## A feed of chargebacks

`shoal ingest --remove` treats its records as edges of a relation without attributes, so sorting, bookmarks and resuming are the ingest's own. Its strings are only looked up.
A chargeback has two times, and a file's column called `time` may be either. Taken for the payment's, a chargeback's time matches no edge. Taken for the chargeback's, a payment's time hides the payment in the past.
So only `known_at` dates a removal, the payment's time is read only if `--time` names it, and a record that has other columns but no `known_at` is refused.

## What the checks found

The model of time was extended from the contract's words before it was run. It found one thing: `num_edges` came from the catalog's count of all that was written, unless the graph had a window.
Writing the model also showed two holes in the first draft. A row without a time beside a chargeback was dated before it, and an edge's own `known_at` was lost when it was raised to the clock.

## What stands in the way

- There is no index from an edge to its place, so a removal goes through both lists while its epoch is applied. With `time` it still reads from then up to the removal, since a late edge may be anywhere after its time.
- A hub's array of holes is copied, and its tree is made again, in each epoch that removes from it.
- With a window, nobody knows how many entries came before. So a list with holes pays one more search by time.

## How many edges a removal takes

The gateway does not know that, so [the replicas count them](bugs/removal_outgrows_memory.md) before they store the part.
