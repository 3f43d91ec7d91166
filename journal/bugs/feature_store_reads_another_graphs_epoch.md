# PyG's `FeatureStore` read its graph at the number of another graph's epoch

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** The store and the sampler were built on different graphs. The rows were older than the store's own write, and the lag was false.

**Cause.** A sample told the store its epoch, but not its history.

**Fix.** It tells both, and the store refuses another history, since no one epoch can hold such a batch.

**Test.** `test_input_values.py::test_a_feature_store_does_not_read_at_the_epoch_of_another_graph`.

**Cost.** To add the rows of another graph to a batch, read them with that graph's `features`.

**Review.** A tester who had not seen the fix found another graph refused under `NodeLoader`, also with workers, and under `LinkLoader`. Two connections to one graph, a
snapshot on either side, workers and a restart of the server all still worked.
