# The audit blamed a write for where its node lay later

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** With seed 907 the audit said that a write was acknowledged without a majority. The write had not touched the lost partition. This was a fault of the audit, and not of the service.

**Cause.** The checker knew one owner for each node, the one at the end of the run. With `--drop-idle` a node can be dropped and then created anew in another partition.
Reads during an outage or after a trap were judged by the same owners.

**Fix.** Each record of owners now carries its epoch. The checker works out from the acknowledged writes when each node was created, and uses an owner only for the life of the node in which it was seen.
The audit also records the owner of every node at the end of each outage, so it now judges nodes that are gone by the end of the run, which it did not before. Graphs that drop no node are judged as they were.

**Test.** `python/tests/test_audit_checker.py`: `test_a_write_is_judged_by_where_its_node_lay_at_the_time`. Without the fix two of its cases raise the false alarm, and a third misses a write that did touch the lost partition.
The script that showed the bug passes too, but proves little now, since its owners have no epochs.

**Cost.** None.

**Review.** An independent review read this change, and the one that holds the status to the exact count of nodes. It found both at least as strict as before: an owner is ignored only if it
is from another life of the node, and the audit now knows more owners. It did not run them.
