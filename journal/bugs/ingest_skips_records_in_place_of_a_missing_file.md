# An ingest skipped one file's records in place of a missing file's

**Status:** fixed

**Found by.** The seeded test of changing folders, once in 2,000 seeds (seed 1180). Its replay passed, since a kill fell elsewhere.

**How it showed.** A run exited 0, and the first records of an untouched file were never written. It took a partly written file, a later run that found new files and also stopped within the old one, an earlier file that had been deleted, and then the removal of the partly written file.

**Cause.** The missing file's group was left empty, and empty groups were dropped together with the mark that they lacked a file. The next group moved up, and the count of written records reached into it. Its files were unchanged, and the digest could not be checked without the deleted file, so nothing objected.

**Fix.** A run is refused if a group that lacks a file no longer holds the written records, so no later group can move into their place. If it does hold them, their sum or digest is checked, as before. The first guess, a reused name, was wrong.

**Test.** `regressions/test_changing_folders.py`: `test_no_record_is_skipped_in_place_of_a_missing_files`, which needs no kill.

**Cost.** None.
