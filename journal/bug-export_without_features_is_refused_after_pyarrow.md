# An export without features is refused after pyarrow has written it again

**Status:** open

**Found by.** A test of edited exports.

**How it showed.** The import says that `x` is null.

**Cause.** Its empty lists seem to become nulls in pyarrow. That was not traced.

**Fix.** None yet. A column without values need not be read.

**Test.** `regressions/test_edited_exports.py`: `test_an_export_without_features_survives_pyarrow` is an expected failure.

**Cost.** None.
