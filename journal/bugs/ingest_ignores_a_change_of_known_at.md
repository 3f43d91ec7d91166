# An ingest did not notice that a file's `known_at` had changed

**Status:** fixed

**Found by.** A tester.

**How it showed.** A run stopped at a mistyped `known_at`. The user corrected it and deleted another finished file, and the next run lost that edge and wrote another twice. And a day's logins under a freed name were skipped if only their `known_at` differed from the day before.

**Cause.** Records are sorted by `known_at`, but their digest leaves it out, so the file counted as unchanged.

**Fix.** The saved order has a second digest for each file that has `known_at`. Adding it to the first would have stopped every feed that an earlier release began. A changed file is then checked like any other, and the logins are refused as a repeat, with the advice to use another name.

**Test.** `regressions/test_known_at_in_files.py`: `test_a_corrected_known_at_moves_no_edge_among_the_written_ones` and `test_a_file_with_another_known_at_is_not_taken_for_a_deleted_one`.

**Cost.** About ten bytes for each such file in the saved order. A file with all the very pairs of a deleted one and no ids is refused although it is new. Files that an earlier release has saved are compared as before, until a run has seen them.
