# An export with undated rows was refused after pandas had written it

**Status:** fixed

**Found by.** A tester of the fixes.

**How it showed.** The import said that `time` is of type Float64.

**Cause.** pandas makes floats of integers with nulls.

**Fix.** An export's rows may have such times, if they are exact.

**Test.** `regressions/test_edited_exports.py`: `test_null_times_survive_pandas`.

**Cost.** None.
