# An ingested export lacked its nodes' activity, its feeds and its horizon

**Status:** fixed

**Found by.** Reading the fixes for exports.

**How it showed.** A node that a superseded row had kept alive went idle early, and lost its row. A window that had been lengthened answered for edges that were gone. The copy had no feeds, and an export whose feeds held its clock was refused.

**Cause.** An ingest replays records as writes, and these facts are in no record.

**Fix.** `shoal import --empty` hands the feeds to the catalog, whose clock follows the ingest up to the exported time and stops there (`catalog/src/clock.rs`). Declaring them from the ingest was rejected, since they would go idle before their writers came.
A node's last row is sent again when the node was last active, so that it is superseded (`ingest/activity.rs`). The horizon is set by shortening the window for a moment (`ingest/replay.rs`).
An export with types or groups must still be imported, since one ingest writes one relation.

**Test.** `regressions/test_ingested_copies.py`, and `test_an_ingest_does_not_run_past_a_held_clock` in `regressions/test_copies_of_late_and_early_records.py`.

**Cost.** With `--drop-idle`, an export is read and sorted once more. The feeds need format 13, and the horizon an operator's token.
