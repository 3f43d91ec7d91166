# A loader of all nodes could not resume after any new node

**Status:** fixed

**Found by.** A tester.

**How it showed.** Lightning's checkpoints were refused, even those from the last step of an epoch.

**Cause.** A state held only a digest of the listed nodes.

**Fix.** A state also holds how many nodes each partition had. Partitions list their nodes in the order of storing, so that finds the old nodes again at any later epoch, and the digest proves it.
The saved pass goes on over those, and then over the new ones. A state that leaves no part of a pass needs no proof. After nodes have gone idle, the rest of a pass cannot be known, and the error says what to pass.

Our first fix left the new nodes to the next pass, and passed its test, but not the tester's script. Lightning counts an epoch's steps by `len(loader)`, so a shorter pass never has its last step.
And after a checkpoint from a last step, it begins the next epoch with the old count, and made one step of seven. The loader now corrects that count. A second tester met the same two faults.

**Test.** `test_lightning.py::test_a_run_over_all_nodes_resumes_after_new_ones`, `regressions/test_shares.py::test_ranks_take_new_nodes_into_a_resumed_pass` and
`regressions/test_changing_nodes.py::test_a_loader_of_all_nodes_resumes_after_new_ones`.

**Cost.** One number for each partition in a state, and a second listing at such a resume.
