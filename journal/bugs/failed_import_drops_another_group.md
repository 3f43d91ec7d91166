# A failed import of features dropped the group of its retry

**Status:** fixed

**Found by.** A tester of types and groups.

**How it showed.** `shoal import-features` was paused, and was run again elsewhere. The second run finished, and the group took writes. When the first woke, it failed, and the group was gone with all of those writes.

**Cause.** The failed run cleaned up by dropping the group of its name, whichever that was by then.

**Fix.** It names its own table, and the catalog drops that only while it is hidden.

**Test.** `python/tests/regressions/test_groups.py`: `test_an_overtaken_import_leaves_the_other_group_alone`. It fails without the fix.

**Cost.** None.
