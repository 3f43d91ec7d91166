# Adding types and relations to a live graph

A new signal, such as devices or logins, used to mean an export and an import. That needs room for two graphs, and pauses every writer that has only keys.
Groups of features could already be added in one epoch, so types and relations follow them: the schema says which epoch added each table, and nothing is ever renumbered or dropped.

## What a batch has

A model is built for the types in its batches. One that loops over `x_dict` fails on a type that it has no layer for, even an empty one. But a batch must also have every type, and be the same whoever replays it.

| option | for | against |
| --- | --- | --- |
| Every table of the batch's epoch | The epoch and the seed decide the batch, and it equals that of a graph imported with empty tables. | A running loader's `HeteroData` gains stores. |
| Only the imported tables, and the added ones that the request names | No running job changes. | `batch["device"]` fails unless the fanouts reach it, unlike on the imported twin. A model built from `graph.edge_types` lacks inputs. |
| What the connection has been told of | The same. | Two connections get different batches for one epoch and seed. |
| **The first, and a loader drops the empty tables that are newer than itself** | Both. | A loader's batch has fewer empty tables than its replay. `to_data` needs the same rule for scorers. |

A read is planned before its epoch is known. So it is planned with the newest schema, and the empty tables that its epoch lacks are cut off afterwards. If its own replies bring the first word of a table, it is made again, once.
Raising every read to the epoch of the last addition would have been simpler, but a halted or lagging partition would then stop jobs that have no use for the table.

An induced subgraph has the edges of all relations, whatever their fanouts. Reading the code found that this would have put an added relation into running jobs. It is now left out unless it is named.
A short name such as `("account", "merchant")` could become ambiguous, and stop a running writer. It now goes on meaning the oldest relation.

## When a replica opens a table

A group's store is opened as soon as the replica hears of it, which may be long before its epoch. That once made replicas number their files differently.
Types and relations pass through far more code: erasures, removals and saves all loop over them. So such a table is opened just before the first epoch that has it, and no loop can see one early.

- It begins without files. A relation has one stripe of no lists, as old as the saved nodes, so it takes its turn in compaction, and the log already reaches back to it.
- A type needs the clock of its first epoch. Copying another type's timeline would depend on when that was last thinned. So the catalog puts the clock in the schema.
- The type's `x` does not count as an added group. Those are sparse, and differ in a new node's first row, so the graph would not have equalled its twin.

## Windows

A graph's own window is the longest of its relations', and governs old rows and idle nodes. At an import, one relation without a window takes the graph's away.
As a default for an addition, that would silently end `--drop-idle`, and let the rows grow for ever. So the default is the graph's window, and a longer one is a change of the rules in the same epoch.
`set_window` lowers `--max-jump` to half of a shorter window. An addition does not, since that could refuse a running writer.

## The first string ids

Strings are in a hidden graph, which only an import makes. Three ways were considered. Making one at every import costs all graphs replicas that they never use. Letting the catalog make a graph without files needs a second way for replicas to begin.
Instead `shoal add-type` imports an empty table first, and the catalog refuses the type if that has gone. Python runs the command for this, and gRPC alone cannot do it.

A backup's base lists its graphs, so a follower cannot go on with a second one. It takes a new base, and later epochs cannot be restored until that is complete. On a large graph that is a gap of hours, once. A chain that can gain a graph would close it.

## Clients of the last release

Such a client would sample an added relation with a list of fanouts, so the field that marks one is essential, and it cannot read the schema. At first that ended every running job of that release, with an error about a malformed frame.
A client now sends its level. One that is connected gets maps without the added tables, which it could not name anyway. A new connection is refused, or an old `shoal export` would leave tables out.
One gap remains: an old export that connects just before an addition and takes its epoch just after lacks the new table.

## What was measured, and what is left

[benchmarks/types](../benchmarks/types) has the times. A graph that adds nothing stores the same bytes, and a read makes a few more comparisons of epochs.
The typed simulation played 110 runs with additions, and a seeded story compares a cluster with its imported twin under kills and a wiped disk. Neither found a wrong answer.
They found one annoyance: an ingest looked for a column called `time`, so an added relation now takes the name that the imported ones had.

- An added relation cannot be given its past. Its edges are known from the clock on.
- Clients do not cache an added type's rows. Their shares go by imported sizes, and any change would empty the other caches of every running job.
