# A feed that lagged stalled the trainers, and one that stopped got servers killed

**Status:** fixed

**Found by.** An independent review.

**How it showed.** With one of four feeds 4 s behind, live batches fell from 31 a second to 7, or from 51 to 15 if the feeds wrote rows. After a stop of 10 s, about 60 batches failed, and the kernel killed servers in three runs of four.

**Cause.** The first draw at each epoch sorted all the entries that waited for the clock, on a read thread and outside any budget. Nearly every live batch has an epoch of its own.
Waiting rows were in a tree behind a filter of a fixed size, which over half of all nodes passed.

**Fix.** [One index](../lagging-feeds.md) for all that waits, which is kept up to date as epochs are applied, serves every epoch, and is charged to the budget.

**Test.** crates/graph/tests/lagging_feed.rs counts what reads and epochs allocate, and compares it with what is charged. `shoal check` has the faults `feed-lags` and `feed-stops`.

**Cost.** A waiting entry takes 44 bytes and not 20, until the first checkpoint after the clock has reached it. A graph without feeds has no index.
