# An ingested copy gets no proof if a group was added, or imported edges have no times

**Status:** open

**Found by.** A tester.

**How it showed.** The ingest warned that the graph differed from the exported one, and the swap had to be forced. No read differed. An import of the same export gets the proof.

**Cause.** In an added group, a written node's first version is zeros without a time. The copy's groups all come from its import, so it has those zeros from the node's creation, and the digests of the rows differ. Likewise, an imported edge without a time can be written only once both its ends exist, so it gets a `known_at` if they have times.

**Fix.** None was built. Another digest would take the proof from all earlier exports.

**Test.** `regressions/test_ingested_copies.py::test_a_copy_with_a_row_of_an_added_group_gets_the_proof` and `test_a_copy_with_imported_edges_without_times_gets_the_proof` are expected failures.

**Cost.** None.
