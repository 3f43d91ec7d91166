# The feature store followed a group with other columns

**Status:** fixed

**Found by.** An independent review.

**How it showed.** In mid-pass a model got counts where it had learned amounts.

**Cause.** The store looked the group up by name for each batch.

**Fix.** It compares the group of the rows' epoch with the one that it was made for, by the check that loaders use.

**Test.** `regressions/test_changing_schema.py`.

**Cost.** None.
