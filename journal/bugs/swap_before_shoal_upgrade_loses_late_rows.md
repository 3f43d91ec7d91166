# Before `shoal upgrade`, a swap had neither the old check of rows nor the new proof

**Status:** fixed

**Found by.** A tester, who was given the new proof of swaps to break.

**How it showed.** A renewal under format 12 lost a late row, with no `--force`.

**Cause.** The new proof needs format 13, and the command's own comparison of rows had been deleted in its favor.

**Fix.** Under an earlier format, the command refuses to swap or drop a graph that has had writes. The catalog cannot do that, since its members must decide as those of the earlier release do.

**Test.** `test_rolling_upgrade.py::test_a_copy_that_nobody_has_checked_is_not_swapped_in[format]`.

**Cost.** A renewal waits for `shoal upgrade`, or needs `--force`.
