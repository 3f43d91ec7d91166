# A `Data` whose edges had been sorted gave each edge the attributes of another

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** A script imported a `Data`, sorted its edges as PyG advises, and passed it to a loader. All 430 sampled edges had the label of another edge.

**Cause.** The loader takes an edge's `e_id` for its position in the `Data`, and had compared only the nodes and their degrees.

**Fix.** Before a batch gets any attribute of edges, `check_edge_ids` in `torch/_batches.py` compares each edge's ends with those at its position, and refuses the `Data`
if they differ. Finding the edges by their ends was rejected, since it cannot tell repeated edges apart. Those have
[a check of their own](repeated_edges_get_each_others_attributes.md).

**Test.** `python/tests/regressions/test_shares.py::test_a_data_whose_edges_have_moved_gives_no_edge_anothers_attributes`.

**Cost.** One more gather over a batch's edges, if the `Data` has attributes of edges.

**Review.** A tester who had not seen the fix tried node and link loaders, with times, disjoint and bidirectional batches, and other types of `edge_index`. No unchanged
`Data` was refused, and every sorted one that had an `edge_index` was. A `Data` that is sorted and then loses its `edge_index` had nothing to compare, and still gave
wrong attributes, [which is fixed](edge_attributes_without_edge_index.md).
