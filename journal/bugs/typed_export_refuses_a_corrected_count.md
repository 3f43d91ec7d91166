# A typed export refused a corrected count

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The count was taken for damage.

**Cause.** It lies within the field `tables`, which has one checksum.

**Fix.** An export also has a checksum of that field without its counts. An earlier export lacks it, and still needs `checksums` removed.

**Test.** `regressions/test_exports_and_ingests.py::test_a_typed_exports_count_may_be_corrected_and_its_other_files_stay_checked`.

**Cost.** None.
