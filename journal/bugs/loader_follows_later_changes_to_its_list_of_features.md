# A loader followed later changes to its list of features

**Status:** fixed

**Found by.** A tester.

**How it showed.** A script appended a group to the list that it had passed, and the loader fetched that too.

**Cause.** The loader kept the caller's list, and reads it again at every batch.

**Fix.** It keeps a copy, also of the lists in a dict.

**Test.** `regressions/test_pyg_batches.py::test_a_loader_keeps_the_groups_that_it_was_given`.

**Cost.** None.
