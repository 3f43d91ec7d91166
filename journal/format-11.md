# Format 11, as a whole

This was written before the code, so that types, named features, late edges, a long history, weights, removal, erasure and backups
fit one format. Only the foundation is built with it. The other sections say where each feature goes, so that none needs another break.

## The problem

Formats 8 to 10 have one table of each kind, and are encoded with postcard, which has no optional fields. New fields were smuggled
in five ways, one of them in a file's name. Replicas chose for themselves when to save, so each kind of file needed its own salvage
(2,275 lines), and tables that doubled had to be paid for in advance, by four models of memory. Each new feature would have needed
all three again.

## Four rules

1. **Metadata is protobuf, and bulk data is raw.** A new field has a new tag, and its absence means what was true before it existed.
   A field that an older program must not ignore needs a new version, which `shoal upgrade` turns on.
2. **A partition is a set of tables.** Nodes for each type, rows for each group, lists for each relation. A part, a log record and a
   manifest each have a tagged section for each table that they touch. A table saves, loads, scrubs and prices itself.
3. **A file is a function of the log.** Nothing that is saved depends on a replica's timing, memory or readers. Replicas therefore hold
   the same bytes, with a checksum for each page, and repair, copies and backups need not know what a file is.
4. **Nothing costs memory in proportion to what is absent.** An empty list, an edge that is not late, a group that was never written
   and a stripe with no removals cost nothing, or nearly. Tables grow by pages.

## The schema

```
Schema     the graph, its partitions, its unit of time, its limits on time, a salt for checksums
  node type   name, integer or string ids
    group       name, names of columns, dtype          (later: the epochs of its addition and removal)
  relation    source type, name, target type, names of attributes, edge ids, window      (later: the weight)
```

A table is known by its number in the schema, which is never used again. A dropped group that is added again is a new table, and so
is zeros. A plain graph is one type, one group `x` and one relation, in the same code.

## Where each feature goes

| feature | in a part and the log | in files | in memory |
| --- | --- | --- | --- |
| types | a section for each type and relation | each table's own | the same |
| groups | a section for each group | each group's own | an index for each group |
| `known_at` | the edge's own time, and the clock of its epoch | lists in order of `known_at`, with the own times of late edges | the same |
| history of rows | nothing new | a sealed file for each step, in order of slot, with a bitmap | the bitmaps, and a cache of pages |
| history of lists | nothing new | sealed segments by `known_at` | run lengths, a fence for each page, and a cache of pages |
| weights | an attribute | nothing new, but sealed pages begin with a sum | a sum at every sixteenth entry |
| removal | the ends and the edge's id, never a position | a sparse table of (position, epoch, clock) beside the lists | the same |
| erasure | a job in the catalog | the same files, written again with blanks | a count of erasures, in the caches' names |
| backup | the parts as they were applied | the files as they are, each uploaded once | |

**Types.** Every partition holds every type. Handles are numbered within a type, and a relation says which type its neighbors have, so
an entry has no bits for it. A reverse relation is a table like any other, which the gateway fills. The draw mixes a hash of the
relation's name into the seed, and the plain graph's relation mixes nothing, so its batches keep their bytes. A node's existence belongs
to its table of nodes, since a type may have no group.

**`known_at`.** Formats 8 to 10 stored the later of an edge's time and the clock, which is `known_at`. So their lists are already in the
right order, and what is new is the edge's own time. An old edge's own time is lost, and conversion gives it its `known_at`.

**History.** Files are sealed by the graph's clock, at an epoch that the log names, so rule 3 holds and expiry deletes a file. A list
becomes sealed segments, then a stripe, then a tail. Positions do not change, so neither does the draw. A probe of 2.4 billion versions
gave 0.97 bytes a version for the bitmaps, against about 30 for the present index. A draw over 15-day segments took 1.5 times as long as
over one run, and over 1-day segments 3.3 to 4.1 times. Compressed times saved 13 to 28% and more than doubled a draw, so files are not compressed.
Segments and one cold file for each stripe are both paged files in a table's section, so that choice stays open until both are probed.

**Removal and erasure.** Stored positions only grow, and a removal hides one from an epoch on. Erasure leaves a blank in the place of each
entry, so that other replays keep their bytes. It must be able to rewrite every file, which is why imported rows are in ordinary files.

**Backups.** A restored graph has a new id, so checksums are salted by a number that travels with the files, and not by that id.

**Size.** Handles have 40 bits in imported files too. A partition's slots stay at 32 bits, since there can be 4,096 partitions.

## Old formats

One crate, `convert`, knows formats 8 to 10, and runs before a server opens its folder. Nothing else has a branch for them. Old and new
programs do not talk to each other, so this one upgrade stops all servers.

## Rejected on paper

| option | why not |
| --- | --- |
| a graph for each type | Graphs have separate epochs, and a batch must have one. |
| a partition for each type | It cuts every edge from an account to a merchant. |
| a type in each entry | A draw would have to scan the list. |
| a store for each column | Each store costs an index, and a cache miss for each row. |
| lists in order of the edge's own time | A late edge would change what a past read saw. |
| keeping postcard, with more variants | Every new field needed a version and a gate: twenty of them in two releases. |
| reading old formats in place | Every later feature would have to work on four formats. |
