# Types of node and edge, in the servers and the client

**The problem.** A payments graph that is flattened to one type samples badly and wastes bytes. Tried as a new user would, 44% of the accounts that had a device sampled none at
fanout 15, and padding all types to one width took 2.3 times the bytes. [Format 11](format-11.md) had room for many tables, but some sixty files asked the schema for *the* width or *the* relation.

## Each table sees a plain graph

`Schema::only(table)` returns the schema with one type, at most one group and at most one relation. For a relation it has that relation's window, or no times at all. The lists, the store of rows,
the cache and the scans are given that, and did not change. Only what joins tables did: a replica's state, the draft of an epoch, the gateway and the steps of a batch.

| option | why not |
| --- | --- |
| Pass `&Relation` and `&Group` everywhere | *Reasoned about.* Cleaner types, but it touches every kernel of lists and rows, which were being rewritten for [a long history](history.md) at the same time. |
| One space of slots, with the type in the id's top bits | *Reasoned about.* String ids use all 63 bits, and every list and store would pay for the slots of all types. |
| A whole plain replica for each relation | *Reasoned about.* It repeats the nodes, and repair needs one manifest. |

The price is that `schema.dim()` on a whole typed schema quietly means the first type's. A file's name ends in its table's number, unless that is the plain one, so plain graphs keep their names.
The nodes of all types are saved in one step, since those files hold only written nodes.

## A hop is one call

The plan was for each relation's section to begin on a chunk's boundary, so that another replica can take a piece over by counting chunks. That would have padded each section, or changed the scheduler.
In fact a chunk can simply span sections, and carry one body for each. The scheduler still sees one list of nodes for each partition, and did not change at all. A call with one section
has the bytes that it had, but for a table's number in its head.

Rows at first took a round for each group. One round for all would need one shared array for all matrices, and chunks of mixed widths. With three groups, a batch of three hops had seven rounds and not five.
Since f71675f1 they take one, which is later than the figures below.

Relations are labelled in order of their names, and not of their declaration as in PyG. The draws would be the same either way, but so an export and a new import give the same bytes too.

## The draw

The seed is mixed with a hash of all three names. The relation's own name is not enough: PyG's users call most relations `to`, and node 7 of two types would then draw alike. The client mixes it in, so servers know nothing of it.
The hash is FNV-1a, which takes four lines in any language.

## Edges without times, in a graph with times

Such an edge is in every read in which both ends exist. A list does not know when its neighbors were created.

| option | result |
| --- | --- |
| Store the later creation as the edge's time | *Reasoned about.* A written edge between old nodes would be late, and so missing from the past. The gateway would also have to ask each owner. |
| Draw, and leave out those that are too new | *Reasoned about.* Simple, but a node gets fewer neighbors than its fanout although it has them. |
| Read the whole list, and choose among those that exist | *Reasoned about.* A device with a million accounts costs a million look-ups in every batch. |
| **Draw, check, and draw eight times as many until enough exist** | Exact and uniform. It costs two more rounds for each such relation and hop, and only in a batch as of a time. |

With `--drop-idle`, an end of such an edge is never idle, since its neighbor's list would otherwise keep a dead handle for good. A first version of the replica's test left that out, and found the other half of the reason:
a reused slot inherits the list. Idleness goes by the graph's longest window, whichever relation the last edge was in.

## Writes

A write's lists are numbered through, as if they were one, with each id paired with its type. So looking up, placing, races and sequences are the code that they were. An id takes 16 bytes at the gateway in place of 8.
A type without features needs something to give its nodes a time of creation, and has rows of no bytes in a section under its own number.

A plain write keeps its digest, so that its key is still recognized after a conversion. Tables were at first digested by number. The checker found within minutes that a committed write, sent again after its group was dropped,
was refused in place of acknowledged. Groups are now digested by name, and such a refusal waits until the catalog has been asked about the key.

## Induced subgraphs

The client reads the whole list of every node of the batch, and keeps the entries that lead into it. Sending each server the batch's nodes would move fewer bytes for a hub, but more for an ordinary batch, and needs a new kind of call.

## Speed

[benchmarks/types](../benchmarks/types) has the figures. We guessed that the round for each group was the worst gap. But a typed batch of M has 4.4 times the nodes of a plain one in 1.6 times the calls, so calls cost it less for each node.
A rough profile of `84c61b27`, on a busy machine, showed nothing of types near the top: copying rows (8%), the kernel's allocation of pages (9%), the digest, prefetching and labelling (4% each).

The target of twice PyG is missed, at 1.35. One Python trainer, without writes or a digest, got more batches than sixteen with both. So the next things to measure are those two costs,
and what 32 batches of 450 MB in flight cost in fresh pages during a run of only 28 s.

## Where a typed batch's time goes

On 8 busy cores, typed M made 12.0 batches a second in its first ten seconds and 18.4 after fourteen. A trainer has a gigabyte of arrays to move to huge pages, and each server must then fault them in. So a short warm-up undercounts the typed job.
Each of a batch's three arrays could also take half of the time that was left for that, or seven eighths in all, which is the likely cause of four failed reads at a cold start. They now share one half.

Of the 430 ms that a warm batch took, 14 were three masked loads of the subgraphs' seeds. A batch without subgraphs has none, and a masked load at an empty slice's address traps into microcode.
