# A killed export blocked the next

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** An export that was killed between its last two renames left `nodes` without `edges`. The next was refused, and the pin stayed.

**Cause.** `nodes` alone was taken for a finished export.

**Fix.** The edges are moved last, and an export that finds them still under `unfinished` takes the rest back.

**Test.** `python/tests/regressions/test_backups.py`: `test_an_export_that_was_killed_between_its_tables_is_replaced`. Without the fix the export is refused.

**Cost.** None.

**Review.** An independent review read the change and ran its test again, and found nothing. It wrote no variant of its own.
