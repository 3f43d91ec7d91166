# A copy kept its proof after it had deleted data

**Status:** fixed

**Found by.** A tester, who was given the new proof of swaps to break.

**How it showed.** A group was dropped on the copy, or its window shortened. The swap and the drop passed, and the data was in no graph.

**Cause.** The copy was checked only at its import.

**Fix.** A change that deletes data takes away the bookmark that says whose copy a graph is. A group that the copy added itself, and a longer window, do not.

**Test.** `regressions/test_proofs.py::test_a_copy_that_deletes_data_is_no_longer_whole`.

**Cost.** Such a swap needs `--force`.
