# Epoch seconds beside timestamps were taken for 1970

**Status:** fixed

**Found by.** A tester.

**How it showed.** `import_features` dated one file's rows in 1970, and an import lost a `known_at` without a word.

**Cause.** Only the time column of a whole import was checked for a mixture.

**Fix.** The same check now covers `known_at` and `import_features`. A file's `known_at` is also refused if it is a number that falls before the edge's timestamp.

**Test.** `regressions/test_ambiguous_input.py`: `test_epoch_seconds_beside_timestamps_are_refused`.

**Cost.** None.
