# `known_at` in the names of folders was ignored

**Status:** fixed

**Found by.** A tester.

**How it showed.** A table was written with `partition_cols=["known_at"]`. An import, an ingest and `import_features` all dated its records by their own time or by the clock, with no note. Reads as of day 5 saw what became known on day 30.

**Cause.** The writer moves that column into the names of folders. Only the column of times was looked for there.

**Fix.** The reserved columns of times, `known_at` and `shoal_removed_at`, count as present if a folder is named after them. The table is then refused as it is for `--time`, unless its files have the column too. The value is not read from the name, which has no type or zone.

**Test.** `regressions/test_known_at_in_folders.py`.

**Cost.** None.
