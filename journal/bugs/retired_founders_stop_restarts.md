# Servers could not start once the founders were retired

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** After the founders were removed, a server with an empty folder never rejoined. When their machines went to another cluster, a
server with data exited at an ordinary restart.

**Cause.** Both looked for their cluster only on the `--cluster` list.

**Fix.** A server with data also asks its saved roster. One with an empty folder asks the servers that claim it, and its own member of the catalog.

**Test.** python/tests/regressions/test_founding.py::test_a_cluster_outlives_its_founders. Without the fix the wiped server never rejoins.

**Cost.** None.

**Review.** An independent review found that an error in reading the saved roster, or the file `version`, was taken for a missing file. A start now
waits for the disk (test_a_start_waits_for_a_file_that_it_cannot_read).
