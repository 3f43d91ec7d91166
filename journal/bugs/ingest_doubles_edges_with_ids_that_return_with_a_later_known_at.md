# An ingest doubled edges that came again with a later `known_at`

**Status:** fixed

**Found by.** A tester.

**How it showed.** A warehouse delivered ten payments again, with its new load time, and they were written twice.

**Cause.** The edges to look up were chosen by `known_at`, which is no part of what identifies an edge.

**Fix.** They are chosen by their own times, and looked for at both.

**What failed.** The first fix compared an edge's time with the feed's latest `known_at`, and so refused new edges. The saved order now has both (`test_new_edges_between_the_same_nodes_are_no_repeats`).

**Test.** `regressions/test_ambiguous_input.py`: `test_edges_that_return_with_a_later_known_at_are_refused`.

**Cost.** A feed with `known_at` makes more look-ups, within the same limit.
