# Removing edges

**Problem.** A reversed payment stayed in the graph for ever. A removed edge must leave new batches, stay in earlier epochs and earlier times, and leave the draw uniform.
An earlier build of this, whose code is lost, ran at 0.57 to 0.76 of the plain rate with 1% of the edges removed, and timed out on a hub with many removals.

**Decision.** The entry stays where it is. Its list gets a *hole*, which says from which epoch and time on the entry is hidden. A draw is made over the degree less the hidden entries, and
its picks are then moved past the holes. So a batch has the same bytes as if the edge had never been there, before and after compaction.

**Result.** See [benchmarks/edits](../benchmarks/edits).

## What a draw may cost

A plain draw misses the cache about once for the list's start and once for each pick. For 0.8 of its rate, holes may add about one miss for each list, and none for each pick.

| list | what it pays |
| --- | --- |
| in a relation without holes | one branch for each request |
| without holes of its own | one bit, in a bitmap that stays in the cache |
| with up to 12 | two misses, prefetched for a block of lists at once, and a compare for each hole and pick |
| with more, in the newest graph | a binary search among the ranks for each pick |
| with more than 64, at an earlier epoch or time | a walk down a wavelet tree, which is built at the first such read |

The tree works because later epochs have later clocks. In order of removal, the holes that a read must heed are then always the first so many.

## Options

All but the last were reasoned about and not built.

| option | why not |
| --- | --- |
| Draw again when a pick is removed | The batch would change when compaction drops the entry. A hub that is 99% removed takes 100 tries a pick. |
| A tombstone bit or epoch on each entry | Every list pays its memory, and a draw must count the bits before each pick. |
| Rewrite the list at each removal | A hub of 5 million entries costs 20 MB for each epoch that must stay readable. |
| Tiers of sorted holes, merged as in a log-structured tree | Adding a hole is cheaper, but each pick needs a fixed-point search over all tiers. Reads matter more. |
| A persistent B-tree of holes for each list | It serves epochs, but not times, and costs a miss for each level. |
| **One immutable array of holes for each list** | Chosen. An epoch that removes from a list copies that array. |

## What went wrong

- The log first named a hole by its position in the stored list. Two replicas may merge a stripe at different moments, so their logs differed. It now holds a rank among the entries that the epoch before showed.
  `crates/graph/tests/graph/removing.rs` runs a prompt replica beside a slow one and compares their files. It found the same mistake twice more: in the count of entries before a list's first hole, and in the
  names of the lists whose old holes an erasure concerns.
- Holes among the entries of their own epoch lacked the count of entries with the same time. Reads with a window then began one entry off.

## What it costs elsewhere

- There is no index from an edge to its place. A removal scans both lists, once for all of an epoch's removals. An index would cost every graph more memory than its lists.
- With a window, nobody knows how many entries came before. So a list with holes pays one more search by time.
