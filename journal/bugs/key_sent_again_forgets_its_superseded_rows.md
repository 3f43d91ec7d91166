# A key that is sent again can forget its superseded rows

**Status:** fixed

**Found by.** A tester.

**How it showed.** A write was acknowledged with `superseded=1`. After 270,000 other writes with a superseded row in that partition and group, its key got `superseded=0`. The graph is right.

**Cause.** Replicas keep the counts of the last 262,144 such writes, and a write that has no count is taken to have had none.

**Fix.** A replica whose table is full gives no count for a write that is older than all in it, and `ack.superseded` is `None`. These options were not built.

| option | why not |
| --- | --- |
| Leave the write in doubt. | That would hit every older write, though most had no such row. Its writer would go on until the key had expired, and so apply it twice. |
| Keep more counts. | It only moves the limit, and each takes 36 bytes in every replica. |
| Keep each count for as long as its key. | Replicas have no catalog time, so the catalog would have to order the forgetting, and writes to reserve the memory. |

**Test.** `crates/graph/src/time/row_times.rs`: `a_count_that_is_forgotten_is_not_taken_for_zero`.

**Cost.** Such an acknowledgement takes five seconds, since a gateway cannot tell a replica that has forgotten from one that is behind.
