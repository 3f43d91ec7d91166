# Files of a relation without times made each other late

**Status:** fixed

**Found by.** A tester.

**How it showed.** Two files were each in order of `known_at`, and the second one's edges all got the first one's last time.

**Cause.** An ingest sorted its files only if their relation had times.

**Fix.** It also sorts them if they have `known_at`. As with an import, edges whose `known_at` is null come first.

**Test.** `regressions/test_ambiguous_input.py`: `test_files_of_a_relation_without_times_are_merged_by_known_at`.

**Cost.** Such files need room in `TMPDIR`.
