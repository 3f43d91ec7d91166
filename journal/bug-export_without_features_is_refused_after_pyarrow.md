# An export without features was refused after pyarrow had written it again

**Status:** fixed

**Found by.** A test of edited exports.

**How it showed.** The import said that `x` was null.

**Cause.** The export had lists of the fixed size 0. pyarrow writes each of those as a list with one null.

**Fix.** Such a column now has ordinary lists. For earlier exports, lists of nulls count as empty if `export.json` says that there are no features.

**Test.** `regressions/test_edited_exports.py`: `test_an_export_without_features_can_be_written_again`.

**Cost.** None.
