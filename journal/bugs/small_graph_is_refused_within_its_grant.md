# A small graph is refused writes that 3343da7 promised to take

**Status:** fixed

**Found by.** An independent review of earlier fixes.

**How it showed.** At 3343da7, [memory.md](../../docs/memory.md#when-it-is-full) said: "No write is refused for lack of memory while the lists and nodes take less than 16 MiB." In an independent review, a server with no
memory to spare (`ulimit -m` of 30 MiB) held a graph of 1,000 nodes. It refused writes after 160,000 edges, whose entries take 1.3 MB, and still did ten seconds later. 3343da7 took all 300,000. Rewriting rows of 4 KiB,
3.5 MiB at a time, it refused the 23rd write, and 3343da7 the 33rd. With a limit of 90 MiB for the edges, or 130 MiB for the rows, neither refused any.

**Cause.** [An earlier fix](squeeze_refuses_no_write.md) counts what the replicas owe against the 16 MiB, and weakened that sentence to match. What they owe includes unsaved feature rows and their `log` files.

**Fix.** That fix is undone, and the sentence is restored.

**Test.** `python/tests/regressions/test_budget.py::test_a_small_graph_takes_writes_on_a_server_with_no_memory_to_spare`. Without the fix, the 33rd such write was refused.

**Cost.** The audit's shortage of memory needs its second graph again.

**Review.** A tester who had not seen the fix ran its test, and filled a server of 30 MiB with new nodes, which was first refused at about 105,000. With `--drop-idle`, a graph that never had more than 3,000 nodes took a million new ones at 2fc9eb5.
[A later fix](needed_member_is_killed_by_new_nodes.md), as first written, refused it after 142,000, and so broke the promise again.
