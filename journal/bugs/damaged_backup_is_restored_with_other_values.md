# A damaged backup was restored with other values

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A zeroed block became features.

**Cause.** An export had only counts.

**Fix.** `export.json` has a checksum for each file and for each of its own fields.

**Test.** `regressions/test_proofs.py`: `test_a_damaged_or_missing_file_is_refused_by_name`.

**Cost.** The export reads its files back, and an import or an ingest reads them once more.
