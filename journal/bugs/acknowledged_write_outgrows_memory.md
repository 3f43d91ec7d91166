# Replicas acknowledged a write that they could not apply

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** Three million new nodes were acknowledged by servers of 600 MiB, which then passed their limit at every start.

**Cause.** A replica guessed that a part takes four times its size, and forgot even that at its next measurement.

**Fix.** A replica works out a part's cost from its counts (`graph/src/cost.rs`), and holds that room from the receipt until the part is applied (`replicas/reserved.rs`). The follower asks again before it applies, so a replica that did not store the part, or has restarted, falls behind rather than die. See [the budget](../budget.md).

**Test.** `python/tests/regressions/test_budget.py::test_a_write_that_can_never_fit_is_refused_for_good[new nodes]` and `test_a_smaller_server_falls_behind_until_it_has_room`. Without the fix the write is acknowledged, and the small server never says that it lacks room.

**Cost.** Memory counts as full somewhat earlier.

**Review.** An independent review could not kill a server. It had six writers send random writes of up to a million edges, rows or new nodes to servers in control groups of 500 and 1,000 MiB until those were full. The kernel killed none, and the new nodes of every acknowledged write were read, also after a restart of those of 500 MiB. But small servers were full far too early: what is owed for lists that are not compacted counted as taken, and no compaction was due. They now compact early (`test_a_small_server_compacts_early_rather_than_refuse_writes_for_long`).
