# A hidden file was imported

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** The temporary copy `.day=2.parquet.Xk29aB` was imported beside `day=2.parquet`.

**Cause.** Any name with a `=` counted as data, for the sake of folders such as `_day=1`.

**Fix.** That exception holds only for folders that begin with `_`.

**Test.** `python/tests/regressions/test_input_values.py`: `test_hidden_files_are_ignored_whatever_their_names_hold`. Without the fix the graph has five edges
for two.

**Cost.** None.

**Review.** An independent review read the change and ran its test again, and found nothing. It wrote no variant of its own.
