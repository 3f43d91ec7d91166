# Compaction with many tables

**The problem.** Every order begins with a checkpoint, which adds a file to each written group. Its work joined four files of one group. So with four groups, work was due for ever,
sealing never had a turn, and with eight the files piled up until [the manifest could not be read](bugs/writes_to_many_groups_leave_every_replica_unreadable.md).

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

## Ten minutes of steady writes

Three servers had two partitions, a window of two minutes and steps of 20 s. Up to seven clusters shared four cores, so compaction, which has the lowest priority, was starved. The figures are for one replica, in the last five minutes.

| written | limit, MiB | files | manifests a minute | the servers held, MiB | writes refused |
| --- | --- | --- | --- | --- | --- |
| 1 group | 400 | about 40 | 12 to 26 | 68 to 79 | none |
| 4 groups | 400 | about 65 | 7 to 9 | 172 to 224 | none |
| 8 groups | 400 | 144 to 169 | 3 to 10 | 221 to 245 | 2 of 2,290, the first as overloaded |
| 64 groups | 400 | about 400 | about 5 | about 260 | 193 of 634: the index did not fit |
| 64 groups | 1,000 | 2,848 to 3,469 | 6 to 33 | 703 to 760 | 13 of 3,067, the first for memory |
| 25 types, 40 relations | 400 | 529 to 692 | 7 to 43 | 155 to 193 | 29 of 1,569, the first for memory |
| the same, beside fewer clusters | 400 | 710 to 873 | 101 to 181 | 154 to 222 | 8 of 3,508, the first for memory |

With 4 and 8 groups, sealing fell behind: when orders were slow, a step had always just left the window, and deleting it came first. An order that deletes now seals too, and sealing takes turns with rewrites. The runs were not repeated after that.
The types' steps were mostly too small to be sealed.

An order then merged the stripes of one relation, and the replica's log is cut only once all have been merged. With 80 tables of lists, that took 81 orders.

## After [writes learned to wait for compaction](bugs/writes_are_refused_while_compaction_is_behind.md)

These runs had a retention time of a minute, at most five writes a second with a timeout of 10 s, and a development build. Two or three clusters shared four busy cores, so they do not compare with those above.
Files now count with their checksums and parity. The figures are again for the last five minutes.

| each write has | limit, MiB | files | the servers held, MiB | writes refused |
| --- | --- | --- | --- | --- |
| 250 rows in each of 8 groups | 400 | 628 to 745 | 227 to 231 | none of 2,883 |
| 30 rows in each of 64 groups | 1,000 | 2,035 to 3,694 | 646 to 678 | none of 2,786 |
| 25 rows in each of 25 types, and 100 edges in each of 40 relations | 400 | 2,065 to 2,470 | 162 to 251 | none of 2,037 |

**Not shown by those runs.** With 64 groups the files rose until the ninth minute, so the run does not show that they level off. With types, writes slowed from 291 a minute to 65 and waited for up to 7 s, and replicas often fell behind for lack of room.

## Twelve minutes, after [two](bugs/writes_wait_for_a_compaction_that_gives_way.md) [more](bugs/small_server_stays_behind_until_it_is_restarted.md) fixes

The settings were the same, with 2,000 nodes of each type and rows of 32 floats. All five clusters shared five cores with six other tests and a compiler. Files do not count their checksums and parity. The figures are for the last five minutes, and no write was refused.

| written | limit, MiB | files | manifests a minute | the servers held, MiB | writes a minute |
| --- | --- | --- | --- | --- | --- |
| 1 group | 400 | 19 to 30 | 8 to 12 | 31 to 48 | 262 to 290 |
| 4 groups | 400 | 54 to 85 | 11 to 15 | 77 to 96 | 260 to 290 |
| 8 groups | 400 | 90 to 162 | 14 to 20 | 144 to 180 | 230 to 288 |
| 64 groups | 1,000 | 835 to 1,541 | 11 to 14 | 473 to 549 | 224 to 288 |
| 25 types, 40 relations | 400 | 712 to 951 | 22 to 34 | 201 to 238 | 133 to 255 |

With 64 groups the files rise and fall as tiers of them are joined: 1,541 in the ninth minute, and at most 1,001 in the twelfth. In a run of 14 minutes before those fixes they did the same.
With types, writes still slow down while the cores are short, and waited for up to 4.2 s. They were quickest in the last minute, when other work had ended.
That graph nearly fills its servers, since none of its 80 tables of lists reaches the 2 MiB at which it would be sealed.
