# Types and groups on the way in and out

**The problem.** The importer, the Python package, the export and the ingest each knew one table of nodes and one of edges. A user with accounts, merchants and devices had to
pad them into one table. That took 2.3 times the bytes, and 44% of the accounts that had a device sampled none. Of PyG's 70 tests that make a loader, 38 passed.
[format-11](format-11.md) has the stored form. This entry has the decisions around it.

## The partitioner sees one graph

A node's rank is now its place by type and then by id, and the edges of all relations go into the one sorted adjacency that the partitioner already read. No line of `assign/` changed.
Only the numbering of rows is by type. In a test with four towns, whose ids are the same in both types, under 5% of the edges are cut, where a hash cuts 75%.

That adjacency does not say which relation an entry has, so it cannot give the lists.

| option | |
| --- | --- |
| a relation in each record of the sort | *Reasoned about.* A record has two slots for each node, and would need two for each relation. The plain graph's six bytes would grow, or there would be two formats. |
| an adjacency for each relation | *Reasoned about.* The partitioner would have to merge them in each of its ten passes. |
| **read the edges again** | Graphs with times or attributes already did, and most typed graphs have those. It costs a count for each list, which is four bytes. A plain graph without edge data still takes its lists from the sort. |

A plain graph of 300,000 nodes and 6 million edges got the same cut, the same nodes in each partition and the same sizes before and after. Its import took 5.3 to 6.2 CPU seconds before and 4.4 to 5.9 after,
and with times 7.0 to 8.7 and 8.7 to 8.9. Those are three runs each of release builds on an overloaded machine, so they cannot rule out a loss of a tenth with times.

A wrong guess: that a node's *mentions*, from which its reads are estimated, stay its degree less its list. That holds only if all relations are directed. With a mixture, an edge that has a reverse is in both,
so the entries of directed relations are counted apart.

## A source did not change

About thirty tests and tools build a `Source`. A typed input is a list of them, of which only the nodes or only the edges are read, and one source converts to a list of one of each. Splitting the trait in two
would be tidier, and would have touched all thirty.

## One table of strings for all types

A companion graph for each type would need its name in the catalog, in swaps, in drops and in every client. But a string's integer is only a hash with a rule for collisions, and ids are compared within a type.
So all types share one companion, and the servers' code for strings did not change. The price is that the longest id of any type sets the width for all, and that a string of another type is found unknown only by the second look-up.

## An export has a table for each group

Each group has its own versions, so a node's history is not one list of rows.

| option | |
| --- | --- |
| one table for each type, with a row whenever any group changes | *Reasoned about.* The scans of two groups do not come in one order, so a partition would have to be joined in memory. A counter that changes every second would copy a wide embedding every second. |
| **a table for each group, and an import that takes several for a type** | About 90 lines in the importer. A further table is checked against the type's nodes, and a node has zeros before its first row in it. |

`import_features` was at first refused, since writing its rows would move them up to the clock, and a model that trains on the past would silently see zeros. It now fills a hidden group, which takes true times.
The command checks and sorts the whole table first, since a node's rows must arrive oldest first, and a repeated row would otherwise replace the other without a word.

## Options by type

`graph.toml` has typed keys for each table. Its other keys are turned into flags and parsed by the command's own parser, so there is no second list of twenty options. Python writes such a file.
A column that is named for all tables is skipped where it is absent, which would hide a misspelling. So it is an error if no table has it.

## Python has one form of batch

The bindings always pass a list of types and a list of relations, and a plain graph has one of each, called "". `Batch` is the two parts and the epoch's fields in one class, and `TypedBatch` has them in dicts.
Repeated seeds, negatives, pinned memory and the local attributes of a `Data` are therefore each written once. The plan of passes did not change at all, since a loader's inputs still have one type, or two for pairs.

A connection's schema may lack a group that another client has added, or have one that was replaced. Asking for the schema with every read would add a call. So it is asked for again only when a name is unknown or a read is refused.

PyG drops the attributes of edges when it makes a `HeteroData` bidirectional, though not for a `Data`. Its tests assert that, so ours does the same.

## PyG's tests

Its two files have 78 cases that make a loader, of which 70 need no data set. 68 of those 70 pass, and 74 of the 78. The switches that say which samplers are installed were all set, since without them the cases
of induced subgraphs return at once, and pass without a loader. Types and induced subgraphs alone would have given 64 of 70. Four more give the loader a `FeatureStore` and a `GraphStore`, so `import_data` and the loaders now read those into a `Data`.
The rest need weights, or `time_attr` without `input_time`.

## The payments example

With cards and merchants as two types, the model that respects time scores 0.24 and 0.20 in service, where it scored 0.33 and 0.32 with one type. On AMLSim, which still has one type, nothing changed.
The typed model has weights for each relation and a code that carries no signal, and so more to overfit with. The model that sees the future stays at 0.05.

We feared a wrong batch. So all 1,649 batches of two runs were compared with pandas: each row as of its time, each edge with its time and amount, and each node's number of neighbors. None was wrong.
Four models then trained on those same batches.

| in service, seeds 0 and 1 | weights for each relation | shared weights |
| --- | --- | --- |
| a code on every node | 0.236, 0.197 | 0.234, 0.199 |
| no code | 0.288, 0.385 | 0.363, 0.317 |
| **a code on cards only** | 0.328, 0.372 | |

So the merchants' code cost the score. It was the id modulo 12. Only about twenty merchants launder in the training days, and others do later, so it most likely let the model learn the old ones by heart.

## A default `time_window`

On a graph with a window, a read as of a time needed a `time_window`. So a link loader that was written as for PyG failed on a typed graph with one windowed relation.

| option | |
| --- | --- |
| All that the window holds at the batch's epoch | *Reasoned about.* The past would change as old edges leave. |
| No lower bound, until the first edge has left | *Reasoned about.* It works in a trial, and never on a graph whose window is full. |
| The longest that the earliest seed allows | *Reasoned about.* It depends on the seeds and on the moment, so ranks, and training and testing, would differ without a word. |
| **Half the shortest window that is sampled** | It is the same in every process. A seed from the earlier half raises `TimeExpired`, which says to give a shorter one. |

Only loaders on typed graphs have the default. A plain graph keeps its refusal, and so does `graph.sample`.

## Smaller gaps that users found

- `labels=` replaced a group named `y`, and a link loader one named `edge_label`. Both are now refused.
- A data frame was written by position, so one with the graph's columns in another order swapped two features without a word. It is now matched by name.
- `model.inference` needed a `Data`, since PyG indexes `x` by `n_id`. Without one it now reads a snapshot, and turns ids into positions.
- `--assignment` has a column `type`, and each relation's edges have their own hints. An older gateway ignores those, which changes no answer, so they need no format version.
