# A graph that was backfilled under format 11 cannot change its row step

**Status:** open

**Found by.** It is the cost of [an earlier fix](step_change_alters_old_epoch.md).

**How it showed.** `set_row_step` is refused, and the error says to export and import the graph.

**Cause.** A new step must begin after the latest row, and that format did not record the latest of a backfill.

**Fix.** None was built. Every partition would have to be asked for its latest row, which needs a new message.

**Test.** `known_bugs/4-memory-and-disk/graph_backfilled_under_format_11_cannot_change_its_row_step.py`.
