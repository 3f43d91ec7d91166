# A hub with wide attributes could not be exported

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** The export of a node with 300,000 edges of 172 attributes was refused as too large.

**Cause.** A page asked for a million entries, however wide they were.

**Fix.** A page asks for 4 MiB of entries (`client/src/scan.rs`).

**Test.** `python/tests/regressions/test_backups.py`: `test_a_hub_with_wide_attributes_is_exported`. Without the fix the export fails.

**Cost.** An export of edges with data makes more and smaller calls.

**Review.** An independent review read the change and ran its test again, and found nothing. It wrote no variant of its own.
