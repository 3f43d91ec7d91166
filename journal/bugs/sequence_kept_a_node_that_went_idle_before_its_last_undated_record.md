# A sequence kept a node that went idle before its last record

**Status:** fixed

**Found by.** The model of time, in one of its first 50 seeds.

**How it showed.** With `--drop-idle`, a sequence ended with an edge and then a row without a time. Written alone, the edge made the row's node idle, and the row created it anew. In the sequence, the node kept its other groups.

**Cause.** The check left out the sequence's last *time*, where it should have left out its last *record*.

**Fix.** It goes by the records. The model also showed the opposite: after a change of the rules, or in a copy, a sequence that was wholly late was refused for nothing. The check now counts no record as earlier than the clock.

**Test.** `regressions/test_dating.py`: `test_a_sequence_is_refused_if_a_node_goes_idle_before_its_last_row_without_a_time`.

**Cost.** None. It no longer sorts the times.
