# A late piece cut a snapshot of the catalog short

**Status:** fixed

**Found by.** A simulation.

**How it showed.** In a simulated storm with snapshots of several MiB, a member that was catching up was given a snapshot that lacked its middle, and could not decode it.

**Cause.** A piece is sent again if its answer is late. If the first copy arrived after later pieces, the member dropped those. It then took the next part without noticing that the last one had lost its end.

**Fix.** A piece that the member holds already changes nothing (`replication/src/handler.rs`).

**Test.** `scenarios.rs::pieces_that_come_twice_and_late_do_not_cut_a_snapshot_short`. Without the fix, the state machine fails to decode the snapshot.

**Cost.** None.

**What is left.** No piece says how long its part is. So a part could still be cut short if the member drops what it has, and then gets a late first piece, both between two parts of one transfer.

**Review.** A tester who had not seen the fix only read it, for late, repeated, empty and last pieces, and found nothing beyond what is said to be left.
