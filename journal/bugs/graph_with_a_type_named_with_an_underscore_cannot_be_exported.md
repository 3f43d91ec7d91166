# A type whose name began with a sign could not be exported

**Status:** fixed

**Found by.** A tester, who was given the new proof of swaps to break.

**How it showed.** The export ended with "there are no files here", or left some files without checksums.

**Cause.** The new checksums walked `nodes` and `edges` as an import does, which skips folders that begin with `_`.

**Fix.** Each table's own folder is walked, which is what an import checks.

**Test.** `regressions/test_proofs.py::test_a_type_whose_name_begins_with_a_sign_is_copied_and_checked`.
