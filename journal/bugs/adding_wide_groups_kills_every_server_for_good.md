# Adding five very wide groups got every server killed

**Status:** fixed

**Found by.** An independent review.

**How it showed.** No row had been written. The servers were killed again at each restart.

**Cause.** Each replica filled a row of zeros for each group, of up to 64 MiB, with no reservation.

**Fix.** All groups share one read-only mapping, which takes no memory (`machine/zeros.rs`).

**Test.** `crates/graph/tests/added_groups.rs`, which measures its process.

**Cost.** None.
