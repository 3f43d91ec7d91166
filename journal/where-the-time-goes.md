# Where the time goes on separate machines

**The question.** No single machine holds the user's graph, and no typed or timed batch had crossed a network. What bounds the import and the batch when every server's memory is needed: the cores, the links, or waiting for others?
The smallest cluster that answers it has an eighth of the graph on an eighth of the machines, so that each machine carries what it would at full size.
