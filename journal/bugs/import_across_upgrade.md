# An import that was killed before `shoal upgrade` could not go on after it

**Seen** by a tester, in two of five timed imports: "uploaded before with other contents".

**Cause.** Version 12 seals lists, so the same input gave other files. The import's fingerprint, which stands for its exact files, did not know that.

**Fix.** The fingerprint says whether lists are sealed. An importer that finds the same import begun without sealing builds those files, and the servers seal them later.
The tester's ten imports then all went on. `test_rolling_upgrade.py` repeats an import after the upgrade, but does not kill one halfway.
