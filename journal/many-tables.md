# Compaction with many tables

**The problem.** Every order begins with a checkpoint, which adds a file to each written group. Its work joined four files of one group. So with four groups, work was due for ever,
sealing never had a turn, and with eight the files piled up until [the manifest could not be read](bug-writes_to_many_groups_leave_every_replica_unreadable.md).

| option | outcome |
| --- | --- |
| Order one save for each group, all at one epoch | Not built. The catalog takes one save for a partition from each command, and each would write two manifests. |
| Let a checkpoint absorb each group's small files | Not built. It changes every checkpoint's bytes, so it would do nothing for a cluster before `shoal upgrade`. |
| Only let one order join all groups | Not enough, by reasoning. Groups that reach four files at different checkpoints would still keep work due for ever. |
| Join only if it pays, and serve all groups at once | Built. |

**The rule** is in `graph/src/replica/row_schedule.rs`. Joining calls for an order only if it removes three times as many files as a checkpoint can add. Otherwise it rides on an order that is due anyway.
That is the proposer's choice, so it holds in every format. From format 13 one order rewrites and seals many groups (`Work::Groups`). Before that, a group waits for its turn, and has up to about as many files as there are groups.

The expiry of one group's versions also called for a checkpoint, each of which made files that would expire in their turn. It now calls for none while rows are unsaved.

`shoal check --many-groups` compares the replicas' manifests while a dozen groups are written and the servers restart. It is not part of every trial, since a full disk or a restore may rightly make them differ.
