# A loader of all nodes could not resume after any new node

**Status:** fixed

**Found by.** A tester.

**How it showed.** Lightning's checkpoints were refused, even those from the last step of an epoch.

**Cause.** A state held only a digest of the listed nodes.

**Fix.** A state also holds how many nodes each partition had. Partitions list their nodes in the order of storing, so that finds the old nodes again at any later epoch, and the digest proves it.
The saved pass is finished over those, and the next has all. A state that leaves no part of a pass needs no proof. After nodes have gone idle, the rest of a pass cannot be known, and the error says what to pass.

**Test.** `regressions/test_changing_nodes.py::test_a_loader_of_all_nodes_resumes_after_new_ones`.

**Cost.** One number for each partition in a state, and a second listing at such a resume.
