# An ingest missed old edges at a hub, or beside a shared id

**Status:** fixed

**Found by.** A tester of the fixes.

**How it showed.** A file of nothing but old edges was written again.

**Cause.** Only 50,000 neighbors of a node were read, and one shared id made all ids count as labels.

**Fix.** Up to a million are read, and two edges may share each id. Without times, a longer list is still only sampled.

**Test.** `regressions/test_changing_folders.py`: `test_an_old_edge_of_a_hub_is_found`.

**Cost.** Larger reads, within the same total.
