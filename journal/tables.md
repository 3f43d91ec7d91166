# A partition is a set of tables

**The problem.** A graph had one kind of node, one matrix of features and one kind of edge, and every stored form said so. Types, groups of features and removal would each
have changed the format again. What a replica takes in memory was worked out in four places, none of them beside the code that allocates.

**The decision.** The schema lists types of node, their groups of features, and relations. Each is a *table* with a number. Parts and records of the log have a protobuf section
for each table, and a section of an unknown table is refused. Each table has a module `price`, which admission, the status and `shoal plan` all use.
A node's creation is in the table of nodes, and no longer read from its first row, since a node with two groups has two first rows.

**The result.** Eight kinds of graph, each imported and written to three times, gave the same digests as commit `0a047371`.
`graph/tests/prices.rs` compares the price with the process's resident memory: they agree within 5% and 1 MiB, and a write's price is between one and three times what it takes.
That test found at once that the price left out each node's activity under `--drop-idle`.

[Types](types.md) and [groups of features](feature-groups.md) then needed no other format.

| option | why not |
| --- | --- |
| Store a creation only for a node without a first row | *Reasoned about.* It saves 8 bytes a node in a graph with times, but every reader would need both rules. |
| Keep the four models, and test them against each other | *Reasoned about.* They could agree and all be wrong, and a new table would need four edits. |

## Names of columns

A group and a relation keep the names and widths of their columns, and an export carries them. An ingest matches by name, which closed
[a bug that exchanged features](bugs/star_takes_another_order_under_a_new_name.md). A digest of the names would have been smaller, but could only refuse a file, and not put it in order.
The names may have 1 MiB together, since every client gets the schema.

## Handles of 40 bits

Written nodes already had wide handles, but an import's files had 32 bits. A segment now takes its width from the largest handle. The test makes a small partition whose neighbors
have handles on both sides of 2³². The importer's own plan still numbers nodes with 32 bits, so one import cannot yet be that large.

## Old folders

[The conversion](conversion.md) gives an old graph one table of each kind, without names, and takes each node's creation from its first row.
