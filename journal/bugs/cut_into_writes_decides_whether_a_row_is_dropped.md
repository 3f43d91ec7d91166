# How records are cut into writes decides whether a node is dropped

**Status:** open

**Found by.** An independent review.

**How it showed.** With `--drop-idle`, a node kept its row if two payments were written together, and lost it if they were written apart.

**Cause.** A plain write decides idleness once, by the time that was reached before it.

**Fix.** Refusing such a write, with the time at which to split it, was built (161a3b86) and taken back. It gave one graph in the model of time, but every writer to such a graph must then learn to split, and the audit, the benchmark and the fault tests could only be made to pass by asking less. The gateway or the client would have to split the write, which then is no longer atomic. Dropping the node within the write is not possible while another feed holds the clock.

**Test.** `regressions/test_backfills_and_lateness.py`: `test_a_node_goes_idle_however_records_are_cut_into_writes`, a strict xfail.

**Cost.** None.
