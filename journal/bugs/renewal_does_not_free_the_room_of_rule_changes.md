# With hundreds of windowed relations, the rules cannot be changed 1,000 times

**Status:** fixed

**Found by.** A tester.

**How it showed.** With 400 relations, about the 220th change was refused, with an error about names of columns. A renewal did not help.

**Cause.** Each change keeps every relation's window in the schema, whose size is limited. A copy keeps one such record for each row step that is still in the window.

**Fix.** From format 15 on, a record holds only the windows that changed, and so do those that an import takes from an export. Earlier clients cannot read such a record, so it is used only with more than 32 relations.
With fewer, 1,000 whole records fit. Records from before the upgrade stay as they are, until a renewal.

**Test.** `test_rule_changes.py`: `test_the_rules_of_many_relations_can_be_changed_often_and_exported`, and `changes_that_are_kept_as_differences_mean_the_same_and_take_little_room` in `crates/types`.

**Cost.** None. Changes that each alter hundreds of windows still use up the room sooner.
