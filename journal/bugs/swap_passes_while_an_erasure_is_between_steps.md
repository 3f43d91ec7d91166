# A swap passed while an erasure was between two steps

**Status:** fixed

**Found by.** Reading.

**How it showed.** A hub's erasure had hidden some of its edges, and waited for memory or for another server. An export from then had every write, so its copy got the proof. The servers later finished the erasure in the retired graph, and the node stayed in service. It was shown on the catalog alone, and not on real servers.

**Cause.** Each step counts as a write, but the proof did not ask whether one was still to come.

**Fix.** A graph with an unfinished erasure has no heir. Once the last step is committed, that is a write which the copy lacks. The export itself is not refused: it is a true epoch, and may be the way out of a full cluster.

**Test.** `an_erasure_between_two_steps_stops_a_swap_and_a_drop` in `crates/catalog/tests/catalog/graphs.rs`.

**Cost.** It needs format level 3.
