# An erasure that a swap overtook left the node in service, and said nothing

**Status:** fixed

**Found by.** A tester.

**How it showed.** An erasure was waiting for a feed when its graph was swapped out. It then erased the node in the retired graph alone, and succeeded.

**Cause.** The swap ended the wait, and a graph that was swapped out takes erasures.

**Fix.** A call whose graph is swapped out while the gateway has it raises `InvalidArgument`, which says to erase in both graphs. A tester then found that a retry through another server began after the swap. So the client also checks that its graph still has its name at the end. A call that begins after the swap, on a connection from before it, [erases in both](connection_from_before_a_swap_erases_only_in_the_retired_graph.md).

**Test.** `test_erasures.py::test_an_erasure_that_a_swap_overtakes_says_so`, and the test after it.

**Cost.** None.
