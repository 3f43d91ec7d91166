# Every labelled pair had its own edge in its batch

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Orders were nodes with times, and their products a relation without. All 200 true pairs had their edge in their subgraph.

**Cause.** A pair is read as of `t - 1`, and an end that was created at `t` is let in. The client checked when each neighbor was created, but not the node that drew them.

**Fix.** A node draws nothing as of a time before it exists (`client/src/read/existing.rs`).

**Test.** `regressions/test_dating.py::test_an_end_of_a_pair_has_no_neighbors_before_it_exists`.

**Cost.** One more round in each hop through a relation without times, in a batch as of a time.
