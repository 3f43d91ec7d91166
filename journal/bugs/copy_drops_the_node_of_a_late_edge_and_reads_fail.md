# A copy dropped the node of a late edge, and reads then failed

**Status:** fixed

**Found by.** An independent review.

**How it showed.** With `--drop-idle`, the node went while its edge was in the window.

**Cause.** The importer noted activity at an edge's time, and not at its `known_at`.

**Fix.** It uses `known_at`.

**Test.** `regressions/test_whole_copies.py`: `test_a_late_edge_keeps_its_node_for_as_long_as_it_is_in_the_window`.

**Cost.** None.
