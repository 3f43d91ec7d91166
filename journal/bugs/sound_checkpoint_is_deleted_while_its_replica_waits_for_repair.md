# The only sound checkpoint was deleted while its replica waited for a repair

**Status:** fixed

**Found by.** A tester.

**How it showed.** A lone server had a damaged list, which its newest earlier checkpoint shared. Renames failed for 70 s, so the repair could not go on. The older checkpoints were then gone, and with them acknowledged edges.

**Cause.** An earlier checkpoint is deleted once a later one is a minute old. That went on while the replica was not open, and nothing had checked the later one.

**Fix.** Nothing of a partition is deleted from `earlier/` while its replica is not open, unless the disk is short or the partition has moved away (`replicas/earlier.rs`).

**Test.** `test_a_repair_that_is_held_up_still_finds_the_oldest_earlier_checkpoint` in `regressions/test_storage.py`, which fails without the fix. The tester's script says ok with it. Nobody has reviewed the fix.

**Cost.** Those checkpoints, and the log that follows the oldest, stay until the replica is open again.
