# A swap undid a change of groups

**Status:** fixed

**Found by.** A tester of types and groups.

**How it showed.** After an export, a group was dropped and another was added. The swap to the export's copy needed no `--force`. The dropped group was back, and the new one was gone.

**Cause.** Only commits counted as writes without a bookmark.

**Fix.** A change of groups counts too.

**Test.** `python/tests/regressions/test_groups.py`: `test_a_swap_does_not_undo_a_change_of_groups`. It fails without the fix.

**Cost.** Making the same change on both graphs needs `--force`.
