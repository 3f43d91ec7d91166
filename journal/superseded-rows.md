# An old row replaces no newer one

**The problem.** A node had a row of day 90, and a backfill wrote its row of day 10. That became the current row, and the warning came after the commit.

**Which time to compare.** A version is stored with the time at which it became known. Comparing with that would refuse a row of day 70 after one of day 60, if both came on day 100. It would
also let a row of zeros from `create_missing` shut out the real features. So each node has a *bar*, the latest `row_time` that it was given. It is stored only where it differs from the time of the
newest version, at about 36 bytes each. Eight more bytes in every version would have changed every file of rows. Graphs of earlier releases have no bars, and need no conversion.

| who decides | why, or why not |
| --- | --- |
| The gateway, before the commit | Another write can commit between its look-up and the commit, and the row or the count is then wrong. |
| The catalog | It holds nothing for each node. |
| **Each replica, as it applies the write** | They all agree. The gateway asks one replica of each partition for the count. |

The question costs a round trip after the commit. It is left out when no earlier row can be later: for a write without rows, and without feeds for one whose rows are not late.
If no replica answers in time, the write is reported as in doubt, and sending it again gets the count. A partition remembers the counts of its last 262,144 writes that had any.

**What failed.** The gateway first asked the partitions to which its own attempt had given rows. In 2 of 100 simulated histories a key that was sent again got 0 in place of 1, because
its node had been dropped and would have been created elsewhere. It now asks all partitions unless the log shows that its own attempt was the one committed.

**Left alone.** An export has each row's stored time only, so in a copy the bar of a late row is the time at which it became known.

## Nodes that were created without a row

`create_missing` gives a node zeros and no bar, so that any backfill may follow. Each such node took an item of 36 bytes, and 14 on disk, for as long as it had no row.
We knew because the test of dropped nodes' disk began to fail its limit of 15 MB: 1.1 MB was this table, for 80,000 slots. They are now bits of a sparse bitmap, at under a byte each.
That alone left a worst case of about 15.2 MB by addition, since dead rows wait until 4 MiB can be gained. So files that hold no live row now go once they total 1 MiB, which copies nothing.
