# Cached inference mixed up nodes once one had gone idle

**Status:** fixed

**Found by.** A tester of [the fix that caused it](inference_on_a_live_graph_outlives_its_epoch.md).

**How it showed.** With `cache=True`, half of the nodes got the outputs of others.

**Cause.** Idle nodes came last in a layer's output, and the next layer's positions allowed for that. PyG's cache replays those of the first layer.

**Fix.** An idle node keeps its place in its batch, so every layer has the same order.

**Test.** `regressions/test_changing_nodes.py::test_inference_outlives_its_epoch`.

**Cost.** None.
