# One history

**The problem.** When disks were put back, the catalog used epoch numbers again. Servers, caches and snapshots that had seen the
first epoch 2 then served it as the second.

**The decision.** A graph has a *history id*, which users see, and a *lineage* of branches, one for each leader of the catalog that
committed a write. Clients, caches, mirrors and replicas all check the lineage. `shoal restore` founds the catalog's Raft group again.

**The result.** The five cases that an independent audit found are tests in `python/tests/test_history.py`. At aad1a64 four of them
gave the wrong answer or the outage that was reported. The first, on seven servers, ended there with a partition that could not be read.

## Why two identifiers

Users want a string that stays the same through a restart. But a cluster whose disks were all put back from images is, bit for
bit, a cluster that was restarted. No string can be stable in one case and change in the other. So there are two things:

- The history id changes when Shoal *knows* of a restore: by the command, or because every member's folder has a new inode and birth time.
- A branch id is a random number that each leader draws. One leader never commits an epoch twice, so (branch, epoch) names one content
  whatever was done to the disks. Only programs see it.

## What else was considered

| option | why not |
| --- | --- |
| A hash chain over the epochs | Checking that epoch 90 precedes epoch 100 needs the hash of 90, so every old hash must be kept. A branch list has one entry for each election. |
| A new history at every cold start | It is sound and simple, but a power cut would invalidate every saved epoch and every client. |
| A branch only after a restart | A member that never restarted can lead a majority of old images, so no leader can tell when a branch is needed. |
| Always demanding the command after folders are copied | `shoal up` on a copied folder would hang. When *all* members are copies, somebody did it on purpose, and there is no longer log to wait for, [unless the cluster has grown](bugs/old_folders_of_a_grown_cluster_overrule_the_majority.md). |
| Resetting a server in place when its history is lost | The mirror, the Raft state machine, the replicas and open read connections all only move forward. Starting again with `exec` keeps that rule. |
| Putting the branch in each replica's manifest | It is the tidier place, but the storage format would have to know about leaders. One file for the server, written before the first epoch of a branch is applied, does the same. |

## Costs

- At first the shared cache was named by the last branch, so every host went cold after an election. Now it is named by the history and holds one word: its
  newest epoch, with 25 bits of that epoch's branch. A reader whose lineage disagrees moves to another cache.
- A read carries about 45 more bytes, and a write one more header.
- A replica does not apply the first epoch of a branch until the lineage file is synced. With a full disk it falls behind at an election.

## What the fault checks found

- **A race when every folder is a copy.** A member whose own log was the longest counted as caught up at once, and stopped saying that it was a copy. The others then saw
  a mixed group, and waited for `shoal restore`. It showed once in a test run. Members now say so until a leader has been elected.
- **"Healthy" too early.** In the first run of `shoal check` with restores, all three seeds failed. After a restore the seats were filled at one in two seconds, and the status was
  healthy with two members of five. Killing the leader then stopped the catalog for 4 s. The checker also took a server for one without a seat, and spared it, just before it got one. A
  cluster is now unhealthy while it lacks members, and seats are filled without a pause. The checker did not change.
- **A restore that was undone.** The independent audit put images back on four of five servers and ran `shoal restore`, which kept the Raft group because it had a majority. The fifth
  then returned with the lost log, won an election, and stopped the cluster for good. A restore now keeps the group only if every server answers.
- **A lost history with more elections.** A mark of a branch beyond a server's lineage was taken for news, even when the server had passed the mark's epoch. So an old client's
  write was accepted. `shoal check` found it on an overloaded machine, where leaders changed often. Writes, replicas at start and peers now all refuse such a mark.

## A member that was not put back

If nobody ran the command, that fifth server could still undo the restore, and with it writes that had been acknowledged since. Raft cannot see the problem: terms and
indexes are used again, so the lost log either wins on its term or appears to match. We considered a random number in every ballot. That stops the logs from
matching, but not the lost one from winning. So each Raft message now lists the leaders of the entries that its sender has applied, and is dropped if the receiver's
list disagrees (`server/src/catalog/fence.rs`). Our first plan sent only the last leader, but then only the member that is further along can tell, and the other has
already acted on the message. The list takes about 12 bytes for each election, and has the last 64 of them, unless the receiver
[needs more](bugs/late_server_undoes_a_restored_clusters_writes.md).

## Two servers

With two members, the survivor took part in every decision. So when its partner answers as a stranger, it makes itself the only member without a
new history, and the partner is seated again. While the catalog has one voter and the graph has several replicas, commits are declined, so that
no acknowledged write rests on one disk.
