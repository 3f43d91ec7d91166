# An ingest doubled the tail of a grown file that was away

**Status:** fixed

**Found by.** A tester of the fixes.

**How it showed.** Two bare edges were written twice after the file came back.

**Cause.** Each piece of the file was judged alone, and a small one passed for another file's.

**Fix.** A file's first piece decides for all of it.

**Test.** `regressions/test_changing_folders.py`: `test_a_growing_file_goes_on_after_it_was_away`.

**Cost.** None.
