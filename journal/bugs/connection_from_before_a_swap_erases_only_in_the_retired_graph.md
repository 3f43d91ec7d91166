# A connection from before a swap erased only in the retired graph

**Status:** fixed

**Found by.** Reading, and then a test on real servers.

**How it showed.** A service that erases all day stayed connected through a renewal. Its calls went on succeeding, and the nodes stayed in the graph in service.

**Cause.** A graph that was swapped out refuses writes, which tells a writer to connect again. It must take erasures.

**Fix.** The reply says whether the graph has been swapped out. The client then looks up its name, and erases in that graph too, if a swap has proved it to be a copy. It spares a node that was erased there and created anew. If the swap was forced, the same id may mean another node, so the call raises.

Always raising was the other choice. It would have stopped a program that follows the manual, and erases first through its old connection and then through a new one.

**Test.** `regressions/test_erasures.py`: `test_a_connection_from_before_a_swap_erases_in_both_graphs`, and the test after it.

**Cost.** One more connection for each erasure in a graph that was swapped out. A gRPC caller that names its graph by id must heed `is_swapped_out` itself.
