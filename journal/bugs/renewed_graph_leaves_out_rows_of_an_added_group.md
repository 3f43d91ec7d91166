# A copy left out rows of an added group that the original stored

**Status:** fixed

**Found by.** A tester.

**How it showed.** A node existed only from a time after the clock, because it was imported so or was created under format 12. Its row of an added group for an earlier time was superseded in the copy alone, and the swap passed.

**Cause.** The export gives such a node zeros at its creation, and the import stored them as a version, which bars earlier rows. It also moved real earlier rows up to the creation.

**Fix.** If an exported node is created after the clock, the import keeps the times of its earlier rows in the other groups, and stores zeros that were never written as timeless. No read changes, since none sees a node before it exists.

**Test.** `regressions/test_proofs.py::test_an_added_group_takes_rows_from_before_a_node_was_imported`.

**Cost.** An export does not tell such zeros from those that an earlier release's copy has stored. So a copy of that copy stores an early row which its parent supersedes, until the clock has passed the node.
