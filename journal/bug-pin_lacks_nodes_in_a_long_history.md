# The checker saw a pin lack two nodes, in a long history

**Status:** fixed, in the checker

**Found by.** `shoal check --long-history --seed 2 --seeds 1 --faults 14 --servers 5,3`, once, at `1ca165d3`.

**How it showed.** Two of 42,293 reads asked a pin for nodes that the oracle had there, and were told that the graph has no such node.

**Cause.** The checker did not ask the oracle whether the node existed. It asked for the node's row as of the seed's time, and accepted `UnknownNode` only if the oracle refused in the same way.
But the oracle looks at the window first, and the service at the ids. So for a node that was created after the pin, asked for as of a time before the pin's window, the oracle said `TimeExpired`.
Both errors are true, and the checker took the first to mean that the node was there.

It needs a pin with a short window. Seed 2 has no window at first, but its eighth fault is a restore, after which the load pins again under whatever window it has set by then, which may be 500 ticks.
Reads reach back 2,048, so for about fifteen seconds a few of them meet both errors. By the load's odds that is two or three reads.

The record of the first run was not kept, so that its two reads were these is an inference. We also read each way in which a client returns `UnknownNode`, and on a graph that keeps idle nodes none depends on the window.

**Fix.** The checker asks `Oracle::exists`, as it already did for graphs with types. It still rejects the error for any node that exists, whatever the time.

**Test.** `a_read_as_of_an_expired_time_may_name_an_unknown_node_but_no_known_one` in `tools/check/tests/judge.rs`.
