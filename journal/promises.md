# Where the documents promised less, or disagreed

**The problem.** [The list of promises](../tools/audit/PROMISES.md) marks seven places where a document promised less than the brief, and six where two documents disagreed.

**The decision.** The stronger promise counts. Where it cannot be kept, the documents say what holds, and this page says why.

**The result.** Six of the thirteen were settled by a fix, and two by saying more. Four limits remain, and one bug, that of clash-2, is still open. The tables give the reason for each.

## Less than the brief

| mark | what was excused | now |
| --- | --- | --- |
| less-1 | One or two servers have fewer than three replicas. With three or four, a member that restarts while another is down waits for it. | **A limit.** Two servers cannot hold three replicas. And a member that restarts cannot know that its disk is not an old copy, so it may have forgotten a write that only the absent member has. Going on would break P8. Five servers avoid the wait. |
| less-2 | A bit that flips in memory can be served, and lists were never checked. | [Lists](bugs/flipped_list_in_memory_is_served_for_ever.md) and [tables of nodes](bugs/flipped_node_in_memory_is_saved.md) are checked as rows are, and damage is never saved. **A limit** remains: a bit can flip after any check, also in the trainer's own memory. Only memory with error correction closes that. |
| less-3 | PyG's workers could go back to an older epoch. | [Fixed](bugs/pyg_workers_go_back.md), also [after the trainer's own write](bugs/pyg_workers_miss_the_trainers_write.md). |
| less-4 | An epoch can be replayed only for the retention time. | **A limit.** Keeping every epoch takes memory without bound. A pin keeps one for as long as is wanted, and an expired one raises an error and never gives other data. |
| less-5 | Each look-up of string ids had a deadline of its own. | [Fixed](bugs/string_ids_outlast_the_deadline.md). So is [the client's own work](bugs/timed_batch_outlives_its_timeout.md). The checkers' half second is for the machine that they run on: a call aims to end before its timeout. |
| less-6 | Reads could fail while memory was short. | [Fixed](bugs/short_of_memory_reads_fail.md), also [on a slow disk](bugs/batch_fails_on_a_slow_disk_while_memory_is_short.md) and [once some memory is free again](bugs/reads_fail_while_memory_is_short.md). So is [a very large hub](bugs/hub_is_unreadable_while_memory_is_full.md). A graph without a window still fills any cluster in the end. |
| less-7 | Nothing said how long a batch waits for a paused server. | [faults.md](../docs/faults.md) now gives the bound, which also holds [with a short timeout](bugs/short_timeout_is_never_hedged.md). |

## Disagreements

| mark | the two statements | now |
| --- | --- | --- |
| clash-1 | A server with an old disk catches up before it answers, but several rolled back at once are not survived. | P8 holds whenever a server that can be reached has the writes, and folders that are copies are recognized. **A limit:** if *images* go back on every disk that held a write, or on all of those that can be reached, nothing shows that it ever was. That is a restore, and `shoal restore` declares it. |
| clash-2 | An epoch has one content for ever, but after images go back the history keeps its name. | Clients, snapshots, pickles and [saved marks](bugs/epoch_gets_a_second_content.md) get `OtherHistory`. **Open:** the bare name cannot notice it, [although three fixes were built](bugs/history_saved_as_text_gets_a_second_content.md). |
| clash-3 | No row is later than its seed's time, but an end that was created at `t` has its first row in a pair that is read as of `t - 1`. | Both hold, since the pair's time is `t`. [time.md](../docs/time.md) now says what that row can reveal. The node has no earlier row, and refusing the pair would drop every account's first payment from training. |
| clash-4 | Clients see nothing when one server restarts, but a refusal could end in doubt. | [Fixed](bugs/refused_write_ends_in_doubt.md). |
| clash-5 | With two replicas lost the other partitions take writes, but with three or four servers the catalog is lost too. | Both hold: faults.md says that such a cluster then meets both faults. With five or more, the others [go on for as long as it takes](bugs/lost_partition_fills_every_servers_memory.md). |
| clash-6 | Reads go on while memory is full, but could raise an error that blamed a missing majority. | [Fixed](bugs/reads_fail_while_memory_is_short.md). Such a read succeeds, and one that the disks cannot serve in time names the servers that read rows from disk. |
