# `model.inference` died of an erasure

**Status:** fixed

**Found by.** An independent review.

**How it showed.** It raised `Erased` on a pin despite `allow_erased`, and on the live graph whenever a node was erased while it ran. A live loader of all nodes raised `UnknownNode` for a node that it had never been given.

**Cause.** It built a loader of its own on a snapshot, without the option, and left that snapshot only when it expired.

**Fix.** It takes all of the loader's options, and goes on with the live graph after an erasure. An erased node's output is zeros. A loader of all nodes of the live graph leaves out those that have gone.

**Test.** `regressions/test_loaders_and_erasures.py`: `test_inference_goes_on_without_an_erased_node`.

**Cost.** None.
