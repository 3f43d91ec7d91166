# A copy placed a node's early rows by the newest row step

**Status:** fixed

**Found by.** A tester.

**How it showed.** As of a time in a node's first step, the copy gave another row than the original.

**Cause.** The importer worked out that step by itself, and did not know former steps.

**Fix.** It asks the schema, as everything else does.

**Test.** `regressions/test_proofs.py::test_a_copy_places_early_rows_by_the_step_of_their_time`.
