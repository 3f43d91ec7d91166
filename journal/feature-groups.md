# Named groups of features

**The problem.** Adding eight columns needed a new import, and two pipelines that wrote different columns overwrote each other.

## A group says which epochs have it

The schema keeps every group that there has ever been, each with the epoch that added it and the one that dropped it. So there is no schema *of* an epoch to find, and nothing for the log to carry:
a replica may learn of a change at any time before it applies that epoch. A checkpoint saves the schema as of its own epoch, so replicas still write the same files.

A commit was to name the schema's version. Then every write in flight would have failed when any group was added. It names the groups that it writes, and is refused only if one of those has changed.
A replica ignores rows for a group that the epoch lacks, so that refusal is for the writer's sake, and not for safety.

The price is that table numbers run out after 1,024 groups, dropped ones included.

## Zeros

| option | why not |
| --- | --- |
| Write a row of zeros for every node | *Reasoned about.* Adding a group would take as long as an import, and as much memory. |
| Let any group lack rows | *Reasoned about.* Every read would first have to ask whether the row exists, which is one more cache miss on the main path. |

So there are two kinds. A group of the import has a row for every node: a replica adds zeros for a new node that was given none. A group that was added later has rows only where they were written, and only its reads ask first.
Adding one opens an empty store, whatever the graph's size.

With times, a node's first row in such a group comes after one of zeros that has no time. That costs a second version for each written node. In return, `--row-step`, sealing, exports and the cache of versions need no special case.
Without it, a first row would be visible at once and not from the next step, and reads before it would need a rule of their own in each of those.

## Caches

Each group has a cache of its own, with its own invalidations, so a counter that is rewritten all the time evicts nothing of a wide group. `cli/tests/promises/tables.rs` rewrites 20,000 rows of one group and finds no fewer hits in another.
The groups divide the size in proportion to their imported bytes. Processes share a cache by its size, and a cache that changes its size starts empty.

| how an added group gets room | |
| --- | --- |
| On top of the others (until aef4c76d) | One as wide as `x` made the total 1.5 times `cache_bytes`, and a dropped group kept its memory. |
| A reserve, from the start | *Reasoned about.* Every plain job would pay for it. |
| Divide anew when one is added | *Reasoned about.* Adding a group would empty the cache of every trainer. |
| Divide anew when a process first reads one (aef4c76d) | We guessed that one refill would not matter. The test above failed, since reading the counter emptied the wide cache. |
| **The same, but a narrow one gets no cache** | With a fifth of the rows as hits, a group an eighth as wide costs about 3% more bytes. |

## A group that is replaced

A loader named its groups by table, and failed for good once one was dropped and added again. It now looks the name up after a refusal, as `graph.sample` did. It stops if the columns differ, since its model has learned the old ones.

Only Python and `shoal ingest` said which group their bytes were encoded for. A default in the Rust client would have left gRPC writers exposed. So the gateway refuses any write that does not say, if the name has had
another meaning with rows of the same size.

The test of rolling upgrades found that Python refused a committed write, sent again with its key, once it knew that the group was gone. It now encodes a keyed write for the dropped group, and lets the gateway decide.

## A new group with its past

The plan was a second kind of import: build files with true times, upload them to each replica, and attach them in one epoch. That needs handles, and so a copy of the directory, and its own story for moves, repairs and restores.

A *hidden* group needs none of that. It is added as any other, but no reader can name it. Its writes are ordinary parts, with a flag that keeps their times from being raised to the clock. One more command shows it.
The past stays fixed, since no earlier read could see the group. It must not be sealed while hidden, because a sealed step takes no more rows. It is as fast as writes are, and not as fast as an import.
An import that was abandoned keeps its memory until the name is imported again or dropped.
