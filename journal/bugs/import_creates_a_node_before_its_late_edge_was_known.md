# An import created a node before its first edge was known

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A node's only edge had the time 10 and `known_at` 50. It was a negative for day 20.

**Cause.** The nodes of a type without a table were dated by their edges' own times.

**Fix.** They are dated by `known_at`, as in a write.

**Test.** `regressions/test_dating.py::test_an_import_creates_a_node_when_its_first_edge_became_known`.

**Cost.** None.
