# The drop of a copy that had been in service for a while lost a write

**Status:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** One export was imported twice. The first copy was put in service and taken out again, the second was put in service, and the original was dropped. A
writer that had stayed with the first copy wrote to it, and dropping that copy succeeded.

**Cause.** A drop was checked only against the graphs that descend from the dropped one.

**Fix.** It is also checked against every graph to which a series of swaps leads, and swaps are never forgotten (`catalog/src/renewals.rs`).

**Test.** `test_renewals.py::test_a_copy_that_was_in_service_for_a_while_is_not_dropped_with_a_write`.

**Cost.** The catalog keeps about 60 bytes for each swap of related graphs.

**Review.** A tester who had not seen the fix reran the case, which is now refused. In 200,000 random series on a model of the guards, without restores or forced swaps,
no drop lost a write. Where every import named its origin, no harmless swap or drop was newly refused.
