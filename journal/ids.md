# Ids and handles

*This still holds for imported nodes. Written nodes now get ordinary handles too: see [births.md](births.md).*

**The problem.** Following an edge must not need a look-up of where its neighbor lives, and no process can hold a table of 3 billion nodes.

**The decision.** Neighbor lists hold four-byte handles that encode a partition and a row number. Users see only their own ids.

**The result.** Only a batch's seeds are looked up. Every later hop finds its nodes by arithmetic.

## Background

Users name nodes by any non-negative int64, and must never see other numbers. A batch
follows about 600,000 entries, and for each must know which partition to ask and where the node lies
there. There are 3 billion nodes, so no process can hold a table of them all.

The options were reasoned about, not built; only the last two paragraphs have measurements.

| lists hold | an entry | a hop needs | why not |
| --- | --- | --- | --- |
| ids, placed by hash | 8 bytes | a hash look-up at the owner | no locality: hashing cuts 98% of L's edges, and regions 30% |
| ids, placed by a partitioner | 8 bytes | a directory round trip for every hop | doubles the rounds of a batch |
| numbers handed out by the catalog | 4 to 8 bytes | nothing | creating a node becomes consensus on graph data, and two writers of one id must agree |
| **handles** | 4 bytes | arithmetic | chosen |

An imported node's handle is `row * partitions + partition`. Interleaving, rather than a range for each
partition, needs no table of boundaries, and since the importer numbers rows by falling degree, a small
handle means a hot node in any partition. It wastes the index space that unequal partitions leave, which
matters at 3 billion of 4.29 billion: the largest partition may be at most 43% over the mean. Taking a
handle apart is a multiplication, and a test compares it with division for every number of partitions.

A written node's handle is its id with the top bit set, and it lives where its id hashes. Nothing is
allocated, so two writers cannot disagree. The price is that such nodes have no locality until the graph
is exported and imported again.

**Eight-byte handles in four-byte lists.** Three ways were weighed. Numbering written neighbors above the
last imported index fails when the import nearly fills 32 bits. Making a list wide from its first written
neighbor on doubles the size of just the hottest lists, which all get one within seconds. We leave a mark
in the list and keep the handle in a second table; each line counts the marks before it, so a look-up
stays O(1). That count takes the place of a fifteenth entry: 4.57 bytes an entry, not 4.27. An entry that
names a written node takes 13.7 bytes and a second cache miss, so a graph made mostly of written nodes is
exact, and tested, but over the budget of 8 bytes an entry.

Inside a replica every node has a dense *slot*, written ones in order of creation, so all per-node tables
are arrays. That order also shortens the check that nodes exist at an old epoch: if the greatest slot in a
request does, they all do.
