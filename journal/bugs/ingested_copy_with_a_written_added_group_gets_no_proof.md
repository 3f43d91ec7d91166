# An ingested copy gets no proof if a group was added, or imported edges have no times

**Status:** fixed, by a change of rule

**Found by.** A tester.

**How it showed.** The ingest warned that the graph differed from the exported one, and the swap had to be forced. No read differed. An import of the same export gets the proof.

**Cause.** In an added group, a written node's first version is zeros without a time. The copy's groups all come from its import, so it has those zeros from the node's creation, and the digests of the rows differ. Likewise, an imported edge without a time can be written only once both its ends exist, so it gets a `known_at` if they have times.

**At first.** None was built. Another digest would take the proof from all earlier exports.

**Fix.** Only an import makes a graph of an export. [The decision](../ingest-by-rule.md) has the reasons.

**Test.** `regressions/test_exports_and_ingests.py::test_a_graph_that_no_writes_could_give_is_copied_with_the_proof`.

**Cost.** None.
