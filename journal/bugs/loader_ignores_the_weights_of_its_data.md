# A loader ignored the weights of its `Data`

**Status:** fixed

**Found by.** A tester.

**How it showed.** A script gave its held-out edges the weight 0 after the import. The loader drew them by the imported weights, and showed them with the new ones.

**Cause.** The comparison of a `Data` with its graph covered ends and times, but not weights.

**Fix.** With `weight_attr`, each edge's hash covers its weight, and a difference is refused.

**Test.** `regressions/test_ways_to_a_batch.py`: `test_a_data_with_other_weights_than_the_graphs_is_refused`.

**Cost.** Weights that change after the loader is made are not noticed, as edges are not.
