# The benchmark's gRPC caller kept calling servers that refused connections

**Status:** fixed

**Found by.** An independent review.

**How it showed.** On 64 machines, 43% of its payments failed for as long as a zone was down.

**Cause.** It left only a server that was slow. One that refused at once seemed the quickest of all. The manual gave no other advice, and the example in JavaScript knew one server.

**Fix.** A call that reaches no server goes on to the next, and the first is avoided for a second. The manual says so, and the example takes several addresses.

**Test.** `regressions/test_overload.py::test_the_benchmarks_scorer_leaves_a_server_that_refuses_connections`, which fails at e7b97da6, and `test_scoring.py::test_the_scorer_in_javascript`.

**Cost.** None.
