# Several cursors through the days

**The problem.** `time_slice` is the only fast way to read a history that is on disk, and it made a worse model: [0.06 to 0.10 less average precision](time-slices.md) in the payments example.
An independent review tried other orders outside the loader. Four runs of days that lie far apart, each moving forward, lost nothing (+0.001 ± 0.005), and two lost 0.003 to 0.023. Days or weeks in random order
lost as much as days in order, or more, and so did a decaying rate or averaged weights alone.

**The decision.** The seeds, sorted by slice, are cut into runs of exactly equal length. A pass is a row of places that go to the ranks in turn, and each place belongs to one cursor.
Dealing by partition, the fixed shares and the order by community are each done within a cursor's places. So one cursor gives the earlier order, which we compared with the last release's for 144 shares.

**The result** is in [benchmarks/history](../benchmarks/history#what-the-order-costs-a-model): −0.012 ± 0.012 over ten seeds, where one cursor has −0.088 ± 0.020. One seed lost 0.107, and without it the mean is −0.001.
Ten seeds cannot tell a loss of 0.02 from none. Ranks that each keep to one cursor give the same mean gradient, but that was not trained, and batch normalization would notice it.

## Which rank reads which cursor

A trainer's cache of old rows is warm only for the days that it reads, so a rank should keep to one cursor. But if the ranks are no multiple of the cursors, that and equal shares in each step cannot both hold.

| option, all reasoned about | ranks that read several cursors | why not |
| --- | --- | --- |
| Place `i` has cursor `i % C`. | all, unless `C` divides the ranks | The ranks of one host, which share a cache, get different cursors. |
| Rank `r` covers the part `r/R` to `(r+1)/R` of the cursors. | under `C`, with two each | A small step can lack a cursor: with 3 ranks, 8 cursors and batches of 3. |
| Each turn's cursors, sorted | up to about `C²/4` | More ranks change cursors than need to. |
| **Blocks of neighbors keep to one, and the rest go round.** | `R % C` | Chosen. Every turn has exactly the cursors of the first option. |

Cutting only between slices would make the runs unequal, and the last steps of a pass would then lack some cursors. So a slice may end one run and begin the next.

## States from before

A state without a number of cursors has one. A loader that was given none takes that over for the rest of the job, and its own states name none either, so a second restart works too.
Changing to four at the next pass was rejected: ranks may be in different passes, and a rank's share depends on the number.
