# A restore printed too late an epoch

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** It said to resend from epoch 22 when epochs 2 to 11 were lost, and it named only one graph.

**Cause.** The epoch came from the status, once the cluster was healthy and writers had gone on.

**Fix.** The chosen server replays its stopped log, and the reply has each graph's epoch. The call is never repeated by itself.

**Test.** python/tests/regressions/test_restore.py::test_the_printed_epochs_are_those_at_which_the_history_begins. Before, no epoch was printed by graph.

**Cost.** The output has one line for each graph.

**Review.** An independent review compared the printed epochs with the acknowledged writes for two graphs with string ids, and in about fifty random disasters. It found no difference.
