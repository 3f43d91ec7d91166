# An earlier release's importer got the proof for any copy

**Status:** fixed

**Found by.** A tester, who was given the new proof of swaps to break.

**How it showed.** That importer ignores the times of rows. Its copy was swapped in, and a late row was lost.

**Cause.** It hands on every bookmark of an export, and the proof was one of them.

**Fix.** An export holds the origin under a name that proves nothing. An importer that has found its copy whole renames it.

**Test.** `test_rolling_upgrade.py::test_a_copy_that_nobody_has_checked_is_not_swapped_in[importer]`.
