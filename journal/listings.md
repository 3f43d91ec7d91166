# Erased nodes keep their places in a loader's list

**The problem.** A loader lists all nodes in order of id, and then shuffles, deals and draws by position. An erasure took a node out of every snapshot's list, so every later node moved.
Two ranks that listed on either side of it trained on a quarter of the nodes twice, and on a quarter never.

| option | verdict |
| --- | --- |
| Raise `Erased` for any list of a snapshot from before an erasure | Right, but with erasures all day no pin could be trained on. It is what happens until a cluster's upgrade is finished. |
| List in the servers' order, where an erased node already leaves a blank | It needs no new request, but changes the order of every existing run on a pin, and makes it depend on the partitioning. |
| Shuffle by a hash of the id | It changes every existing run too, and the cuts between batches and ranks still move. |
| Ask the servers for the erased nodes' ids | Chosen. No run changes, and nothing new is stored. |

The id is not enough. With `locality` the deal follows each seed's community, and timed negatives are sorted by the time of their creation. So `Work::Erased` gives those too, with the epoch of the erasure.
An erasure leaves all of them on the servers anyway. The request is separate from the scan so that a loader with named seeds need not scan the graph.

**The live graph.** A state in mid-pass has each partition's number of nodes, and the last erasure that its list lacks. Nodes are scanned in the order of their creation, so that finds the list again, with the nodes that have been erased since.
Nodes that go idle leave no place, so such a pass is still refused.

**Which seeds a batch may lose.** One that the script named is left out only with `skip_unknown`, since the script may keep labels by position. The loader's own choices, which are all nodes and negatives, are left out on the live graph, and on a snapshot with `allow_erased`.
