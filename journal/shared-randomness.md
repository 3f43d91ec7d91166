# Draws that share their random numbers

**The problem.** If nodes shared their random numbers, they would sample the same neighbors more often, and a batch would need fewer rows.

**The decision.** We built that, measured it, and removed it.

**The result.** It saved a tenth to a fifth of the bytes. But sampling was slower, one model was worse, and batches came to depend on the partitioning.

## Background

Independent draws scatter over the graph. If each node takes the neighbors with the lowest
hash, nodes agree on whom to take; and if the seed is kept for 64 batches, they go on agreeing, and a cache can
hold them. That is LABOR with dependent batches. A simulation had it cut L's 88 MB of rows to 33.

**It is not shipped.** Commit `ebd95d3` has it, behind `SHOAL_SAMPLER=shared` and `SHOAL_SEED_HELD=64`, and
`26b2e48` removes it. It never got as far as a name for `sampler=`.

An entry's rank is a hash of the seed, the neighbor, and how often that neighbor came before in the list, so a
node's draw is still uniform. Ranking reads the whole list, and a hub has millions. So a list of more than 512
entries is drawn from in the usual way.

## Bytes

A tenth of L with a tenth of the seeds, times ten, with writes (raw: `git show f4dec0a:benchmarks/bytes/draws.tsv`). Our cache is
slow to follow a seed that changes, so the last column is for the best of three that count every row's reads.

| MB a batch | rows, shuffled | over the network, shuffled | home | rows left by the best cache, shuffled |
| --- | --- | --- | --- | --- |
| the default | 137 | 96 | 63 | 91 |
| the default, seed kept | 136 | 97 | 61 | 88, without writes |
| shared | 116 | 90 | 58 | 86 |
| shared, seed kept | 117 | 88 | 49 | 76 |
| shared over whole lists, seed kept, no writes | 97 | | | 42 |

We had hoped that short lists would give most of the gain, since nearly all lists are short. They give a third of it.
It lies in the merchants' long lists, which all come to agree on the same few accounts. Ranking those cost the
server 0.9 s a batch on this tenth of L.

## Speed

On M over sockets, in alternating runs of 7 s: **14 and 16 batches a second, against 42 to 64** for the default,
with 70 MB a batch against 79 to 83. This is only a hint. The machine was busy, and two more runs of each
stalled and made under 3. Two were interrupted and lost their writers' logs, so only the fastest could be checked.
The draw reads every entry of a list for the five that it takes, and was not tuned. On a slow network its best
case is the saving in bytes above.

## Models

Test ROC AUC: the examples as they are, but for fraud one rank, batches of 1,024 and all payments in.

| | tolokers, five splits | mean | fraud, four seeds | mean |
| --- | --- | --- | --- | --- |
| the default | .793 .787 .809 .804 .804 | 0.799 | .876 .872 .870 .874 | 0.873 |
| the default, seed kept | .789 .788 .809 .805 .805 | 0.799 | .878 .864 .874 .874 | 0.873 |
| shared | .791 .789 .808 .804 .803 | 0.799 | .879 .875 .874 .871 | 0.874 |
| shared, seed kept | .792 .788 .809 .805 .805 | 0.800 | .868 .866 .857 .867 | **0.865** |

The one that saves most is worse on fraud, with every seed. Whole lists were not trained with.
On tolokers all were tested with the default draw.

## And it breaks a promise

Lists hold [handles](ids.md), not ids, so what is hashed depends on the partitions. The layout would show, and
the oracle cannot check such a batch: the shared runs above are unchecked. To mend that, every entry would have
to carry a hash of its neighbor's id, which makes all lists half as large again for an option that few would use.

So it saves a tenth to a fifth of the bytes, for slower draws, a worse model and larger lists. The whole gain
would need the long lists ranked once for a seed that all trainers share, and remembered. That was not built.
