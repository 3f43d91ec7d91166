# A swap passed for a linked export that lacked a file

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Through links, the import found the proof but not the counts.

**Cause.** There were three ways to find `export.json`.

**Fix.** `Origin::around` finds it for every table.

**Test.** `regressions/test_proofs.py`: `test_a_damaged_or_missing_file_is_refused_by_name`.

**Cost.** None.
