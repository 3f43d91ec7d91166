# A finished import failed when it was run again after a change of schema

**Status:** fixed

**Found by.** A tester.

**How it showed.** It said that the cluster held another graph.

**Cause.** The catalog compared with the present schema.

**Fix.** Once the schema has changed, the fingerprint alone decides.

**Test.** `regressions/test_proofs.py`: `test_a_finished_import_succeeds_again_after_a_change`.

**Cost.** None.
