# A graph's first integer time could be in any unit

**Status:** fixed

**Found by.** Reading [the limits on times](../wrong-times.md).

**How it showed.** A graph had no imported edge. One time in milliseconds among seconds made every later edge late.

**Cause.** `--max-jump` is measured from the latest time, and there was none.

**Fix.** From format 14 on, the first write is compared with its own earliest time and with the imported rows. If one of those seems to count from 1970, a time that is 100 times as large and beyond `--max-jump` is refused.

**What is left.** These options were rejected on paper.

| option | why not |
| --- | --- |
| Measure the whole `--max-jump` from the imported rows. | Rows are often dated 0, or long before the first edge, so right first writes would be refused. |
| Refuse a first time that has nothing to compare with. | A right one and a wrong one look the same. |
| Move the clock only once a second write agrees. | The last write would always be ahead of the clock, and a read of its time would not be fixed. |
| Let the operator move the clock back. | Batches before the clock would change, and expired edges are gone. |

So a wrong time within `--max-jump` still expires that much of the window early. A smaller `--max-jump` bounds it.

**Test.** `regressions/test_dating.py`: `test_a_first_time_in_a_finer_unit_is_refused`.
