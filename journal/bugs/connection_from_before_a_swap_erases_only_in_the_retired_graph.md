# A connection from before a swap erased only in the retired graph

**Status:** fixed for a connection that was opened with the name in service

**Found by.** Reading, and then a test on real servers.

**How it showed.** A service that erases all day stayed connected through a renewal. Its calls went on succeeding, and the nodes stayed in the graph in service.

**Cause.** A graph that was swapped out refuses writes, which tells a writer to connect again. It must take erasures.

**Fix.** The reply says whether the graph has been swapped out. The client then looks up its name, and erases in that graph too, if a swap has proved it to be a copy. It spares a node that was erased there and created anew, but only while the retired graph still had the old one. The first version always did, and a tester found that a customer who came back could then never be erased through that connection. In any other graph the same id may mean another node, so the call raises. The first version trusted every swap without `--force`, and a tester showed that it then destroyed a node of an unrelated graph, since any graph may replace one that has had no write. It now compares their origins too.

Always raising was the other choice. It would have stopped a program that follows the manual, and erases first through its old connection and then through a new one.

**What remains.** A connection follows the name that it was opened with. One that was opened as `next`, and stays through the swap and a second renewal, finds its own graph under that name again, and erases only there. `test_a_connection_to_a_copy_erases_in_service_after_a_second_renewal` in `test_erasures_still_open.py` is an expected failure. Left to try: the reply names the heir.

**Test.** `regressions/test_erasures.py`: `test_a_connection_from_before_a_swap_erases_in_both_graphs`, and the test after it.

**Cost.** One more connection for each erasure in a graph that was swapped out. A gRPC caller that names its graph by id must heed `is_swapped_out` itself.
