# A `Data` that was sorted and lost its `edge_index` gave each edge the attributes of another

**Status:** fixed

**Found by.** A tester of [the check of the edges' order](edge_attributes_of_other_edges.md).

**How it showed.** A script imported a `Data`, sorted it, deleted its `edge_index`, and passed it to a loader. The batches had the attributes of other edges, and nothing
was raised.

**Cause.** Without an `edge_index` there was nothing to compare, and the check let the `Data` pass.

**Fix.** A batch that would take an attribute of edges from such a `Data` raises `InvalidArgument`. A `Data` that has only attributes of nodes needs no `edge_index`, as
before.

**Test.** `python/tests/regressions/test_shares.py::test_attributes_of_edges_are_refused_without_their_edge_index`.

**Cost.** A script that deleted `edge_index` to save memory, and takes attributes of edges from its `Data`, must now keep it, even if it never sorted.

**Review.** A tester who had not seen the fix found a `Data` refused whose `edge_index` was deleted or `None`, also for bidirectional batches, and one with only
attributes of nodes accepted. If no attribute's name tells PyG how many edges there are, an attribute of edges is passed whole to each batch, as before.
