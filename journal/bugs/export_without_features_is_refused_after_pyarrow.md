# An export without features was refused after pyarrow had written it again

**Status:** fixed

**Found by.** A test of edited exports.

**How it showed.** The import said that `x` was null.

**Cause.** The export had lists of the fixed size 0. pyarrow writes each of those as a list with one null.

**Fix.** Such a column now has ordinary lists. For earlier exports, lists of nulls count as empty if `export.json` says that there are no features.

**What failed.** An empty table of ordinary lists has no width, so at first a type without nodes got an `x` of one column. A tester found that (`test_types_without_nodes_keep_their_features_or_the_lack_of_them`).

**Test.** `regressions/test_edited_exports.py`: `test_an_export_without_features_can_be_written_again`.

**Cost.** None.
