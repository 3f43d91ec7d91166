# String ids

**The problem.** Accounts are named by strings, and Shoal's nodes by integers. Among 3 billion strings, two share a 63-bit hash with a chance of about 39%, which would silently join two
accounts.

**The decision.** A string gets the first of a sequence of hashes that no other string has, and a hidden second graph records which string got which id.

**The result.** Batches, storage and the read
path did not change. The tests use two strings that really collide, in an import, in one write, and from racing writers.

## Options

Only the last was built. The rest are reasoning.

| where the strings live | why not |
| --- | --- |
| nowhere: a 63-bit hash alone | Collisions, and no way back from an id to its string. |
| nowhere: 128-bit ids | `n_id` must be int64 for PyTorch, and there is still no way back. |
| a counter in the catalog | The id would depend on the order of the input, and every new string would pass through Raft. |
| at the end of each feature row | Every batch would carry the strings, or every read would have to cut them off. |
| a new store in each replica | Files, copying, compaction and repair for one more kind of data. |
| **rows of a companion graph** | Chosen. Replication, repair, import and reads come for free. |

## Why it is sound

The companion has a node for each id, whose row is the string. A row is written with `keep_rows`, and the catalog lets only one write create a node, so the first string
to claim an id holds it for ever. A client never trusts its own claim: it reads the row back, and tries the next hash if another string is there. A search can stop at the
first free id, because nothing is ever removed. The string is durable before the node is written, so every node has one. The gateway refuses to create nodes for a writer
that does not promise this.

A client finds the companion by its graph's history, not by name. Otherwise a swap between connecting and the first string would hand it another graph's table.

## What it costs

A fixed width for every string, one more read for each array of strings, and one more write when some are new. Strings are not removed when `--drop-idle` drops their
nodes. None of this has been measured at scale, and the importer's table of strings is held in memory.

## How the colliding strings were found

Brent's cycle search over 16-letter strings, with each next string spelled from the hash of the last. It took about a minute on one core.

## The table has epochs of its own

`min_epoch` and snapshots name epochs of the graph, and say nothing of the table. With one replica behind, a node that the epoch held was reported as unknown. We could
have put the table's epoch in every reply of the graph, which would change the format for the sake of a rare case. A string that is found needs no such check, as
it never changes. So only a miss asks the catalog, and only once for each epoch that the client has seen. Without a catalog, such a miss is `Unavailable`, and no longer `UnknownNode`.

**Errors get their strings at the last moment.** A new user saw "the graph has no node 2389798715072064119" for an account that was merely newer than the requested time.
Servers know only integers, and errors come from the client, the gateway and the catalog. Rather than give every error a list of ids, Python and `shoal ingest` look up the long
numbers in a failed call's message, and replace those that are ids. An id is a 63-bit hash, so no other number matches, and a call that succeeds does no extra work. A caller
who passed integers gets integers back, because `skip_unknown` and users' own retry loops compare `error.ids` with what they sent.
