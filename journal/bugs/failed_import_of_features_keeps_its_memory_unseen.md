# A writer's failed import of features kept its memory, unseen

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The hidden group stayed in every replica, and nothing named it.

**Cause.** Giving up an import used `DropFeatures`, which needs the admin's right.

**Fix.** `AbandonFeatures` drops only a hidden group, and needs only the right to write. `shoal status` names the hidden groups, such as one whose command was killed.

**Test.** `test_a_writer_takes_back_its_failed_import_and_drops_nothing_else` in `python/tests/regressions/test_replaced_groups.py`, and `test_an_overtaken_import_leaves_the_other_group_alone` for the status.

The review's script now stops with "the table fitted". It relied on the import filling the memory, and since [another fix](import_of_features_with_a_long_past_never_fits.md) rows behind the clock are sealed as they arrive.
With the graph's only edge at time 0 and not 200, the rows are ahead of the clock and the import fails again. The server then goes from 16 MiB to 20, where the script allows 51.

**Cost.** None.
