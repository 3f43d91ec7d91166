# A writer's failed import of features kept its memory, unseen

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The hidden group stayed in every replica, and nothing named it.

**Cause.** Giving up an import used `DropFeatures`, which needs the admin's right.

**Fix.** `AbandonFeatures` drops only a hidden group, and needs only the right to write. `shoal status` names the hidden groups, such as one whose command was killed.

**Test.** `test_a_writer_takes_back_its_failed_import_and_drops_nothing_else` in `python/tests/regressions/test_replaced_groups.py`, and `test_an_overtaken_import_leaves_the_other_group_alone` for the status.

**Cost.** None.
