# Training slice by slice, and where old rows are kept

**The problem.** With seeds from 150 days, nearly every row of a batch is another version, so no cache helps: a simulation gave 900,000 reads a batch. Seeds of one day were eight times faster on the old code.
But that counted heat by node and not by version, let old reads evict the newest rows, and kept the same rows on all three replicas.

**The decisions.**

- `time_slice` sorts a pass's order by slice, and deals each slice evenly.
- Sealed rows have their own frames, and get only the memory that the newest rows of all replicas leave.
- A server samples the times that it is asked for. If seven eighths lie in a few steps whose rows fit, it loads those and as many steps ahead, and evicts other rows first.
- While old rows do not fit, clients ask one replica of each partition, found by a matching over the placement. A server gives memory first to the replicas that are read.

**The result,** on H cut down to 60,000 nodes and 10 million edges, with writes on, over sockets. Each of 3 servers had 1.2 GB of rows and 0.4 GB of lists on disk, and a control group of 800 MiB.
The machine had a load of over 100, and the two sliced runs were side by side, so only the counts mean much.

| | batches checked, wrong | reads of disks a batch | rows a batch | batches/s |
| --- | --- | --- | --- | --- |
| a day every 2 s, a window of 7 days, ample memory | 201, 0 | 0 | 194,000 | 6.1 |
| the same, 800 MiB | 195, 0 | 395 | 194,000 | 8.1 |
| shuffled times, 30 days, 800 MiB | 9, 0 | 35,900 | 428,000 | 0.2 |

In the last run three reads missed their deadline of 30 s, and one server's memory was full. Its reads are few only because a small graph's rows lie close enough to share them: it read over a gigabyte for each batch.
A server that was killed after it was healthy again in 2 s. The limit was half of a server's data and not an eighth, since the lists must fit. The gain of each decision by itself was not measured, nor was a reader of the newest graph beside an old one.

**It costs accuracy.** This is the payments example without types, with 58 days of labels, 12 passes and slices of one day, scored on its test days. Longer slices were not tried.

| three seeds | AUC | average precision |
| --- | --- | --- |
| shuffled | 0.883, 0.902, 0.913 | 0.38, 0.47, 0.50 |
| `time_slice` | 0.868, 0.874, 0.886 | 0.33, 0.37, 0.39 |

| option | why not |
| --- | --- |
| The loader tells the servers its next slice | *Reasoned about.* It needs a message, and a rule for jobs that die. Only the first slice would gain. |
| Each replica keeps a third of the slots | *Reasoned about.* Every piece becomes three. Whole partitions divide the bytes as well, if there are as many as servers. |
| Evicting in the order of the hash table | *Reasoned about.* Entries crowd just ahead of the hand, which ruins linear probing. It goes by a stride. |

## Lists on disk: the first probe

[sealed-lists.md](sealed-lists.md) has what was built. This simulation has the degrees of H's graph, 180 days of Poisson arrivals, and 16 bytes an entry: 3.3 GB. It gives the share of that which a slice and the next day need in memory.

| layout | window of 7 days | 30 days | to move on a day | pieces that a draw spans, at 7 and 30 days |
| --- | --- | --- | --- | --- |
| the entries alone | 5.0% | 17.8% | | |
| one file a stripe, in pages of 4 KiB | 17.2% | 29.9% | 4,100 scattered reads | 1 |
| the same, 1 KiB | 8.0% | 20.8% | 12,800 | 1 |
| segments of 3 days | 6.2% | 19.0% | 18 MiB in sequence | 3.3, 11 |
| of 7 days | 8.3% | 21.1% | the same | 2.0, 5.3 |
| of 15 days | 12.8% | 25.6% | the same | 1.5, 3.0 |

With an eighth of the data in memory, one file needs small pages, and so a table look-up in every step of every search. It also rewrites all history at each merge. **Segments of about a week are the better start:**
each can be an ordinary stripe, loaded and dropped whole, and expiry deletes it. A window of 30 days fits in an eighth only if one replica keeps each byte.
The hard parts are degrees at pins, and counting the entries that leave the window without reading the disk.
