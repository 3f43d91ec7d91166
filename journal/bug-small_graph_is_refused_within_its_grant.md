# A small graph is refused writes that 3343da7 promised to take

**Status:** open

**How it showed.** At 3343da7, [memory.md](../docs/memory.md#when-it-is-full) said: "No write is refused for lack of memory while the lists and nodes take less than 16 MiB." In an independent review, a server with no
memory to spare (`ulimit -m` of 30 MiB) held a graph of 1,000 nodes. It refused writes after 160,000 edges, whose entries take 1.3 MB, and still did ten seconds later. 3343da7 took all 300,000. Rewriting rows of 4 KiB,
3.5 MiB at a time, it refused the 23rd write, and 3343da7 the 33rd. With a limit of 90 MiB for the edges, or 130 MiB for the rows, neither refused any.

**Cause.** [An earlier fix](bug-squeeze_refuses_no_write.md) counts what the replicas owe against the 16 MiB, and weakened that sentence to match. What they owe includes unsaved feature rows and their `log` files.

**Fix.** With `owed_bytes` taken out of the grant again (`gauge` in `server/src/replicas/memory.rs`), neither workload had a write refused. But the audit's `churn-three` demands a refusal from servers that may hold
less than 16 MiB, so it would need more nodes, as it had for a while.

**Test.** `python/tests/known_bugs/4-memory-and-disk/small_graph_is_refused_within_its_grant.py`.

**Cost.** None yet. The refusal is clear, and nothing is written.

**Review.** An independent review found it.
