# Merging twins and breaking circles

**The problem.** The product had grown by half in one round. A review found hedging written four times, a row store whose state was shared by five files,
files that imported each other in circles, and a partitioner that depended on the benchmark's generators. It expected that merging would remove about 3,000 lines.

**The decision.** Code is merged where two places follow the same rule, and a type that two files both need moves below both. Places that only look alike stay apart.
No format, message or delay changed, and [alternating runs](../benchmarks/one-machine) show no change in speed.

**The result.** Hedging has one module, the row store is made of parts, and no library depends on `tools/`. **The code did not shrink.** These changes added about 400 lines,
which are mostly the headers and imports of new files. A search for runs of four or more repeated lines found little but signatures, and only three functions had no caller.

## Hedging

`protocol/src/hedging.rs` decides when a request that any server can answer is also sent to another. It is in `protocol` because clients and servers both need it.

| caller | uses | asks another after |
| --- | --- | --- |
| An operator's command | `Hedged` | 500 ms, or at once after a failure |
| A server that looks for a member of the catalog to follow | `Hedged` | 200 ms, or at once after a failure |
| A replica that fetches a write which it lacks | `Hedged` | 100 ms, even if the last peer has said that it lacks the write |
| A client that looks for its cluster | `Attempts` | 50 ms. It waits on plain sockets, so it cannot use `Hedged`. |
| A write or a pin | `Attempts` | 700 ms or more. It chooses each server only when the copy is due, and pings it first. |

`Hedged` is a list of futures that `Attempts` starts in turn. The client's `progress.rs` does not hedge. It decides when a write's outcome is in doubt, and was left as it is.

Two kinds of hedging stay apart, because they send a *piece* of a request again and not a copy of it.

- **A batch's round** (`scheduler/src/round/`) splits a late call's partitions among other replicas, by their load. It is a state machine without I/O, and reads replies as they stream in.
- **A gateway's look-up** (`server/src/gateway/locate.rs`) covers the directory's shards with as few servers as it can, and joins the calls of concurrent writes. Its delay doubles at each try.
  Driving it with the scheduler would change which servers a write asks, and bring the choice of an epoch into a path that needs none.

Storing a write, surveying uploads and comparing checkpoints ask every server at once, so they are not hedging.

## The row store

`RowStore` had seventeen fields that five files changed directly. The memory for rows, the open files, the counts of reads, the blocks still to be loaded, the garbage
and the progress of packing are now types with their own state, and none of them imports the store (`graph/src/rows/mod.rs` lists them).
Loading, eviction and compaction remain methods of the store, since each uses several parts under one lock.

Its own reclamation stays, in `garbage.rs`. We reasoned about two libraries, and built neither.

| option | why not |
| --- | --- |
| `crossbeam-epoch` | Its guard belongs to one thread, and a read's lease moves between the threads of the read pool. |
| `seize` | Its owned guards can move. But compaction must also know the oldest epoch that any reader still holds, and no guard tells that. A read would take a guard as well as the reference that it takes today. |

## Circles of imports

| circle | what moved |
| --- | --- |
| Thirty files of the server | The life cycle left `server.rs` for `life.rs`. A disk's size, a replica's report, the vitals and a write's look-up each got a file below their users. |
| Ten files of the partitioner | The memory budget left the options, and is told what the partitioner needs. |
| Six files of the catalog | Refusals and receipts left `command.rs`. |
| Five files of neighbor lists | A list now writes to its cut, and the cut knows nothing of lists. |
| The client, its snapshots and its loader | `Source` left the loader. |
| Pairs in the cache, protocol, tables, status, bindings and tools | One function, constant or type moved in each. |

One kind of circle remains. In twenty folders, a file uses a type or constant from the `mod.rs` or `lib.rs` that also calls into that file. Most add methods to the folder's main type,
such as `Gateway` or `Replicas`. Moving that type to a sibling would leave the same code depending on itself, so they stay.

## Other twins

| | |
| --- | --- |
| Replacing a file atomically was written three times. | It is now `replication/src/durable.rs`. A server's own files therefore lose their draft after a failed write, as the catalog's did. The manifest keeps its own, because its two steps are taken at different times. |
| The prefetch instruction and the size of a huge page were in two crates. | They are now in `memory`. |
| Generated graphs were a source inside the partitioner. | They are now `tools/generated`. |
| Whether a node is alive was decided in three places. | [Settling races at the commit](races.md) had already made it one function, `is_alive` in `types/src/lives.rs`. |
| The catalog's messages and the replicas' each have `encode` and `decode`. | They stay. Each is one line, and their callers need different errors. |
| A write's new nodes are sent ahead by both `announce` and `list`. | They stay, since `announce` is what format version 8 sends during an upgrade. |
| `shoal` and `shoal-tools` parse their command lines alike. | They stay apart, so that a server links no fault injector. |

To find needless `pub`, we made all 509 exported methods and constants private, and restored those that the compiler then missed in another crate or a test. That left 25. We kept four in the client's
interface and one in the scheduler's, deleted two, and made the rest private. Every setting is read, and every flag of the command is used by a document, a test or a script.

## Lines before and after

The table counts Rust and Python outside `tests/`, `benches/` and `examples/`. The tidying began at `57c07d5`. The last two columns leave out blank lines and Rust's comments.
The figures after it also include the features that were added meanwhile, such as [favoring the slowest trainer](slowest-trainer.md). Comments grew because they now explain their terms.

| | lines at `2c36274` | at `57c07d5` | at `fbdd062` | code at `57c07d5` | at `fbdd062` |
| --- | --- | --- | --- | --- | --- |
| balance | 0 | 236 | 247 | 145 | 151 |
| cache | 984 | 999 | 1,021 | 686 | 685 |
| capacity | 400 | 435 | 456 | 281 | 283 |
| catalog | 3,188 | 3,775 | 3,913 | 2,764 | 2,772 |
| cli | 3,271 | 4,031 | 4,150 | 3,239 | 3,290 |
| client | 6,024 | 6,570 | 6,802 | 5,064 | 5,155 |
| digest | 220 | 220 | 221 | 158 | 158 |
| graph | 8,841 | 10,163 | 10,733 | 7,683 | 7,857 |
| import | 606 | 623 | 627 | 495 | 495 |
| local | 756 | 764 | 814 | 570 | 599 |
| memory | 910 | 1,052 | 1,073 | 706 | 712 |
| partition | 5,161 | 5,485 | 5,448 | 4,330 | 4,191 |
| protocol | 2,595 | 2,657 | 3,092 | 1,881 | 2,149 |
| replication | 3,404 | 3,517 | 3,618 | 2,674 | 2,688 |
| scheduler | 2,136 | 2,157 | 2,409 | 1,596 | 1,713 |
| server | 11,988 | 13,728 | 14,255 | 10,833 | 11,023 |
| types | 617 | 924 | 980 | 634 | 667 |
| python | 4,171 | 5,317 | 5,609 | 4,429 | 4,654 |
| tools | 16,269 | 17,288 | 18,625 | 13,989 | 14,797 |
| **in all** | 71,541 | 79,941 | 84,093 | 62,157 | 64,039 |

## What new readers could follow

Each of three readers who had not seen the project got the README, ARCHITECTURE.md, docs/time.md, docs/python.md and twenty source files chosen at random, with other files for each.
They marked every sentence and comment that they could not follow. The aim was that the second should mark fewer than one in twenty. **For comments that took a third reader.**

| reader | sentences of the documents | comments | what we did next |
| --- | --- | --- | --- |
| first | 18 of 488 (3.7%) | 16 of 231 (6.9%) | We reworded pronouns without a referent, compressed grammar and missing steps, in all crates. |
| second | 8 of 554 (1.4%) | 15 of 244 (**6.1%**) | We had each file explain the project's words that it uses. |
| third | 4 of 554 (0.7%) | 10 of 299 (3.3%) | We mended what was marked. |

The first pass hardly helped the comments. Much of it was made from a list of the comments alone, and it took a word as known if another file of the same crate explained it. A reader who opens one file does not have that.
The second pass read each file with its code, and also found about twenty comments that were false, some of them from the first pass. The samples are small, so a difference of two points may be chance.
