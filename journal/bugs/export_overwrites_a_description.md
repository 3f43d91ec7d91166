# An export overwrote an earlier `export.json`

**Status:** fixed

**Found by.** A developer, by reading.

**How it showed.** It was found by reading, and confirmed: a folder whose tables had been moved elsewhere lost their description, with its bookmarks.

**Cause.** Only `nodes` and `edges` were checked.

**Fix.** An export refuses a folder that has any of the three.

**Test.** `python/tests/regressions/test_backups.py`: `test_an_export_does_not_replace_an_earlier_description`. Without the fix the file is replaced.

**Cost.** A script that reuses a folder must remove `export.json` too.

**Review.** An independent review read the change and ran its test again, and found nothing. It wrote no variant of its own.
