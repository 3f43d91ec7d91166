# Backups

**The problem.** The only backup of a running cluster was an export. It reads every edge and row each time, and its copy has other epochs and other samples. So operators used disk images, which caused about fifty of [our bugs](bugs/README.md).

The options below were weighed by reasoning, and only the chosen ones were built. A first version (76a730e9) was never released, and this one is a port of it.

## What is stored

| option | why, or why not |
| --- | --- |
| Every checkpoint's new files | Checkpoints are twelve seconds apart, and compaction rewrites an unsealed entry about fifteen times. |
| The import and all writes since | A restore would take longer every day, and nothing could expire. |
| **A checkpoint now and then, and the writes between** | A sealed file is stored once. A write is stored twice, in the log and in a later file. |

A base is due when the log is twice the unsealed files, so copying those again adds at most half of the log.

## Who uploads

| option | why, or why not |
| --- | --- |
| Each partition's replica | It scales with the cluster, and was the first plan. But every server needs credentials and a spool, a folder must be shared by all, and the catalog must choose uploaders and replace them. |
| One process outside | It borrows files and fetches parts as a repairing peer does, so servers gain four small calls and cannot be held up. At the first version's rates, 240 TB would take five days to back up and twelve to restore. |
| **One process that decides, and a worker on each server that carries** | The catalog knows nothing of uploaders. Each task concerns some partitions, writes only objects that are named by their contents, and can be done again by anyone. So the command can always do it itself, and does if no server will. |

The workers are started, relayed and watched by the import's code. They do not use its sessions: a server has one worker for imports, and a backup that follows never ends. Nor do they use its messages,
which run one request at a time, while the log must not wait for a base. Running the tasks inside the server would have needed no process, but would have put a replica that is being rebuilt outside its budget.

A server carries nothing unless `--backup-to` names the place, since an operator's token could otherwise write anywhere with the server's rights. A folder of the same name may not be the same folder, so
a worker must first read an object that the command has written, and the command checks that each object is there before it names it. The log's tasks are repeated by the command after two seconds, so a paused worker does not cost the ten.

A task waits for room on each of its partition's servers at once, and goes to the first that has some. So its bytes cross the network once less, and a fast server does more. At first a restore's task went to
the least busy worker anywhere, and a worker took a fixed number. That would have killed the worker of a small server for its memory, at 160 MiB a task. Now a worker says what it was lent, and each task what it needs.

| credentials | why, or why not |
| --- | --- |
| The command sends its own to the workers | It needs no setting. But a key that can delete every backup would then reach every server without its operator's consent. |
| Signed URLs for each object | Servers would hold no key, but could be made to call any address. A folder has none. |
| **Each server's own, below `--backup-to`** | It is what an import does. A server without them says so, and the command does its share. |

## Ten seconds

One run of the test lost 24 s, just after its store had been restarted. We suspected the client library's pauses between retries, which grow to 15 s. But a plain client showed that SeaweedFS itself takes
no object for 13.6, 19.1, 24.1 and 24.2 s after a restart, because it holds an election. Nothing can be stored in that time, so that loss was the store's. What we answer for is the time after its return.

Reading the code for that found five ways to lose more than ten seconds beside a working store. None had been seen in a run, so each gain is that of a constant or of a test.

| how | it could take | now |
| --- | --- | --- |
| An upload waited in the library's pause, or on a connection that would never answer. | 15 s, or 30 | A second runs beside it, begun afresh after a second plus a second for each 4 MB. |
| One server was paused, and the others failed once during the election. Nobody was asked again until the first call timed out. | 15 s | A server that has failed is asked again whatever the others do. |
| A restarted command listed every bundle since the base, to learn the log's size. With shares, 64 servers store 2.8 million a day. | minutes, and so a new base | Each piece of the log has the sum. |
| A restarted command waited for its workers, and so for any paused server. | 10 s | Only a base waits for them. |
| A base has sixteen uploads under way, which left the log a small share of a slow link. | the whole base | While the log's uploads are slow, a base has only 16 MiB under way. |

That last rule first allowed one *object* at a time. A seed of the test then failed on an overloaded machine: the log was back a second after the store, but the first base took over 50 s for a few hundred small files.
The store was slow to answer, and not short of bandwidth. The same run showed that workers with the priority of compaction missed most of the log's deadlines, so the command carried it after all. They now have that of reads.

The second uploads had a cost that we missed at first. At 96,000 edges a second on an overloaded machine, the store was slow after its restart, and the backup was 29 s behind at the end. Every upload was late, so each
worker sent it twice, and the command stood in for every worker and did the same: up to four times the bytes, for a store that could not take them once. Since 33ae19b7, a large upload is repeated only if the store answers a trifle quickly,
and the command stands in only for a worker that is silent or behind the others. With it the same seed caught up 6.5 s after the store's return, but missed the bound later, when the machine starved the store.
The load differed between the two runs, so they do not prove the cause. On a quiet machine, at 163,000 and 197,000 edges a second, the store then never lacked more than 5.2 s. So the misses (28.9 and 14.5 s) came from starved cores.

Turning the library's retries off would have mended only half of the first, and a short timeout would fail a store that is merely slow.

A share for each server, through the import's workers, is built but not adopted, since it has had no independent test and no measurement. `git diff f45a7461 3580a4a1` is that change.

[The benchmark](../benchmarks/backups) has the speed. A backup scales while the servers' CPUs are the limit. On 24 real cores it takes 1.5 s, and its CPU time nearly triples, which we put down to one kernel allocating all the pages.
A restore cannot reach four times: with `S` for receiving and opening a copy and `W` for a worker's download, the ratio is at most `8(S + W) / (3S + W)`, and `W` is at most `S`. That allows 4.0 at best, with no fixed cost, and we measured 2.4 to 3.1.
The same holds for links, since each of eight servers must receive three eighths of the graph. The next steps would be to move a worker's files into its own server's folder instead of uploading them, and to return once a majority has each partition.

## What a follower trusts

At first one loop ran the log and the bases, and any failure restarted both from what a listing of `bases/` showed. Most of the bugs of [an independent review](bugs/README.md) had one of two causes:
the follower trusted what it had once stored, or it could not tell a gap from a failure that passes.

| option | why, or why not |
| --- | --- |
| A check for each bug | The first one, "is any base listed?", had three counterexamples. |
| Run `--verify` in the follower | It reads every byte, which is days at full size. |
| **Check the chain's two ends with each piece, and all names in paced rounds** | A swapped folder is noticed before the status advances, and any other loss within a round, for a few requests a second. |

The log and the bases now each repeat their own failures. Only a gap ends both: the catalog lacks the epochs, a majority of the replicas lack their parts, or the store lacks an object.
The catalog and the servers keep records and parts for a backup by one function, where each had a rule of its own.

A store is known to the catalog by its location. An id inside the store would be lost with its contents, and leave an age behind that nothing renews.

## The catalog's share

The log that mirrors get has no keys or bookmarks, and adding them would send them to every server. Replaying Raft entries would tie a backup to one release's rules.
So the members keep a small note for each epoch, and only while a backup is reading. Keys already lie in order of position, and are read from their table.

The catalog cuts its log as soon as all replicas have saved, which can be a moment after a commit. So it waits for a backup, but for twenty minutes at most, and not when a server asks to cut. It was one minute at first, which a reboot outlasts.

Checkpoints may be older than the moment at which a backup begins, and those epochs have no notes. We first meant to store them without. But such a piece of the log could join an earlier one that had notes, and hide a gap in the bookmarks.
Instead a base waits until each checkpoint has that moment. Lending makes a replica save within two seconds.

## No locks

Each object is named by its contents or by the catalog's revision, and states facts about one history. A base is written last. So a killed process leaves only unused objects, and two may run at once without conditional writes, which not every store has. Only the claim of a new place uses one, if it can.
For the same reason one URL takes one history: with two, `--epoch` would be a guess, and `--keep` on an empty new graph would delete the only copy of the old one.

Pieces of the log are stored in order, and say whether a base led up to them. That tells a piece that was lost from a gap that a slow store caused.

`object_store` does not sync the files of a folder, so we write those ourselves. Page checksums alone would not notice a file that changes under its name, so its last piece is stored only if the whole matches.

## Restoring

The command applies the log and sends the result as an import. The servers could apply it, but would then need a log and stored parts for a graph that does not exist yet. The price is a copy through a scratch folder.

The first version applied each part by a function of its own. Replicas then gained `latest`, `has_feeds` and `reached`, and a merge would have restored other times without a conflict or an error.
Now both call `apply_epoch`. The restore also saves by the same orders as a replica, since a save without one leaves out the former times that an export of a pin needs.

**An older pin as `--epoch`.** No file can be taken back, so the first version wrote each partition afresh from a view of the pin. An independent review found that wrong in three ways:
the graph had no bookmarks, so a feed doubled its edges; nodes kept the activity of later writes; and replays changed after an erasure. It is refused now. The pin is a pin of the restored graph, where it is exact.

## The catalog's state, whole

The first version listed what each epoch's commands had changed: the bookmarks that they moved, the feeds of those names, two times. By the time of the port, the catalog had gained nine
fields and three bookmarks that it sets by itself, and that list knew none of them. It also dropped the count of what is ahead of the clock, and took pins and feeds from up to two seconds later.

| option | why, or why not |
| --- | --- |
| Extend the list | It would fall behind again, and in silence. |
| The whole state with each epoch | With 4,096 feeds or 65,536 writes ahead of the clock, that is up to a megabyte an epoch. |
| The whole state with each page | Only the last epoch of a page could be restored. |
| **Compare the state with its last copy after each entry** | No command can be missed. `Catalog`, `State` and `Layout` are taken apart without `..`, and `Clock` and `Schema` are copied whole, so no field can. |

At first the comparison walked the bookmarks, the feeds and what is ahead of the clock in every entry, while a backup ran. That [slowed every write](bugs/following_backup_slows_every_write_while_a_feed_lags.md) while a feed lagged, so the large tables now say which of their keys have been touched.

Pins and feeds change without an epoch. So an epoch's note goes on growing until the next epoch, and each page repeats the note of the epoch before it. A backup that returns after the notes have been dropped gets a whole one.
The catalog times in a clock mean nothing in another cluster. A restored graph's feeds are paused until its first write, as those of a copy are.

## The layout

Sharing the work among servers must not change what is stored. So a partition's files and manifest have a folder of their own, and a base only names the manifests.

| the log's parts | why, or why not |
| --- | --- |
| In one object with the catalog's notes, as at first | One process must hold them all. A restore had to split them into a file for each partition. |
| An object for each partition | With 512 partitions that is 22 million requests a day. |
| **Bundles, with a checksummed extent for each partition** | Each process that copies writes one bundle at a time. A restore of one partition reads only its extents, and needs no spool. |

Every message begins with the number of the backup's format. `python/tests/old_backups` has a frozen backup of it.

## The test

A seeded story is told twice: to a cluster that is backed up and destroyed under writes, and to a twin. The restored graph must match the twin at its earlier epochs and pins, after each further step, and in its export.
Its first failure was the test's own: it took a new connection's snapshot for the newest epoch, which may be a little stale.

## A wrong guess: sealed files are stored once

A base every day uploaded 3.9 times what H wrote, though only 11 of 28 were taken in time. Of a day's 79 MB, the log was 22, unsealed versions of rows 19, segments 14, the replicas' own logs 8 and sealed rows 7.
Segments are stored more than once because a new one absorbs the incomplete ones before it. Weekly bases gave 2.5, so that is now the default, and the rule of size decides for a busy graph.
The price is a longer replay, and a longer log to list at a restart, which is why that is now listed in up to 64 stretches at once. A short `--keep` keeps bases frequent, since a backup expires base by base.

The following figures are the first version's. `git show 76a730e9:benchmarks/backups/README.md` has its last run on H, which has not been repeated: a day's upload was 2.2 times the growth,
trainers kept 98% of their rate, a backup ran at 593 MB/s and a restore at 231.

On a tenth of H, on a busy machine, a day's log took 13 MB while one copy of the graph grew by 5 MB. The base after it took 207 MB more, of which 192 MB were sealed files: a third of the graph.
So sealed files were replaced in the minutes after the import. We have not found out which, or whether that recurs. The log alone is 2.6 times the growth, so the target of three is in doubt either way.
The restore ran at 79 MB/s and `--verify` at 537 MB/s. The restore writes each byte four times to the same disk, but it has not been profiled.
