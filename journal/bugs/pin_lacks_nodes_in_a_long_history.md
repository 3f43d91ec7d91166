# The checker saw a pin lack two nodes, in a long history

**Status:** open

**Found by.** `shoal check --long-history --seed 2 --seeds 1 --faults 14 --servers 5,3`, once, at `1ca165d3`.

**How it showed.** Two of 42,293 reads asked a pin for nodes that the oracle had there, and were told that the graph has no such node.

**Cause.** Very likely [the checker's mistake](check_blames_a_pin_for_a_node_that_came_later.md), which gives the same message.

**Fix.** That is fixed. This stays open until the command has passed twenty times.

**Runs.** At 28813b8f, two at a time, six of six passed. Fourteen more ran up to six at a time, and all failed: together they stalled and then filled the disk, which needs several gigabytes for each.
They missed deadlines and lost servers, and one could not make its last reads. None had a wrong answer, but they do not count.

**Test.** None but that command.
