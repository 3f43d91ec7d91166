# Repeated edges got each other's attributes

**Status:** fixed

**Found by.** A review of [an earlier fix](edge_attributes_of_other_edges.md).

**How it showed.** Edges with the same ends changed places in a `Data` after its import. A batch had one's `edge_attr` or time beside the other's label.

**Cause.** Only the ends were compared.

**Fix.** A batch's `edge_attr` and times are compared with the `Data`'s. At the first difference the loader reads the edges around, and raises if only repeats differ, with the same values in another order. Otherwise the script has changed the
values, as by scaling them, and they are compared no more. So a `Data` that was both reordered and rescaled is not noticed. Repeats that the graph cannot tell apart may change places without harm.
A tester found that the first version overlooked `edge_time`, and refused `1 - flag` if one pair of repeats had both values. Times under any other name are compared only if the loader is given `time_attr`.

**Test.** `regressions/test_pyg_batches.py::test_repeated_edges_do_not_get_each_others_attributes`.

**Cost.** Up to two more gathers over a batch's edges, if the `Data` has attributes of edges.
