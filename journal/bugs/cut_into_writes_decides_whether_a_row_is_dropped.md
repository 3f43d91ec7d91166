# How records were cut into writes decided whether a node was dropped

**Status:** fixed

**Found by.** An independent review.

**How it showed.** With `--drop-idle`, a node kept its row if two payments were written together, and lost it if they were written apart.

**Cause.** A plain write decides idleness once, by the time that was reached before it.

**Fix.** `server/src/gateway/cuts.rs` refuses a plain write if one of its nodes would go idle before its own record, and names the time at which to split it. A sequence's check goes by the write's span alone, and would have refused far more: every write of many rows with one time, and those that need only wait. Dropping the node within the write is not possible while another feed holds the clock, which the write's own feed would then have to pass.

**Test.** `regressions/test_backfills_and_lateness.py`: `test_a_write_within_which_a_node_goes_idle_must_be_split`.

**Cost.** A writer to such a graph must split a write when it is told to, which takes a node that returns within the write's own span after it goes idle. A write with a node that is so close asks the catalog for its clock.
