# Erasing a hub takes a server past its memory

**Status:** open

**Found by.** A tester.

**How it showed.** A server with `ulimit -m` of 400 MiB held a node with 2 million edges. Erasing it took the server to 464 MiB. Erasing 4,000 nodes with as many edges ran out of memory halfway, and left the nodes with half of their edges.

**Cause.** Hiding takes up to 700 bytes for each edge. It is done in several epochs, and room is not reserved for all of them before the first.

**Fix.** None was tried. The erasure that stops halfway used to say that nothing was written, and now raises `WriteInDoubt`.

**Test.** `regressions/test_budget.py::test_erasing_a_hub_stays_within_the_memory` is an expected failure.

**Cost.** None.
