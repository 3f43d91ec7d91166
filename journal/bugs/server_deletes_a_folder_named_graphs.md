# A server deleted whatever was under `graphs/`

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** The user's own files there were deleted, and so were graphs that a restored log did not know.

**Cause.** All that the catalog did not list was taken for a dropped graph.

**Fix.** A graph's folder has a file `origin`, which names an entry of the catalog at which the graph existed. The folder is deleted only if the catalog has that entry and lacks the graph, or if the process saw the drop (`graph_folders.rs`). Any other is left in place, and logged.

**Test.** python/tests/regressions/test_restore.py::test_a_server_deletes_only_the_graphs_that_were_dropped. Before, the user's file was gone.

**Cost.** A graph that is dropped while a server is down stays on its disk if that server last ran an earlier release, or misses more than 16,384 elections.

**Review.** An independent review found a sibling: a restore deleted the user's own folder `next` in the data folder. It now deletes only `next/catalog`, and links only the graphs' own folders (test_restore_interrupted.py::test_a_restore_leaves_the_users_own_files_alone).
