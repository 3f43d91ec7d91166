# Old folders from before the cluster grew overruled the majority

**Status:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** The tester backed up the folders of two servers, grew the cluster to five, and wrote. After a stop, the two started on their backups a few seconds before the
others. They began a new history by themselves, and the three servers with the acknowledged write set their logs aside and joined it. With one old folder of three, the two sides sometimes
destroyed each other's catalogs.

**Cause.** "Every member runs on a copy" was judged by the members in the old log. The history that then began kept the ids of the cluster and of the Raft group, so none of the rules for servers that
[missed a restore](reported_restore_loses_later_writes.md) applied, and the logs of the two histories met in Raft.

**Fix.** The members no longer start Raft in that case. One of them makes a restore, as `shoal restore` would (server/src/restore/copies.rs), unless any server has a longer log. It takes no
write out of the log, since servers with replicas may not have started yet. Its terms say that it is automatic. So a working catalog rejects it, as does a member with a longer log whose majority it did not reach. A minority with later writes has it given up for as long as it
has taken no write (succession.rs). docs/restoring.md has the table.

An operator's `shoal restore` goes first, for ten seconds after each call. Without that, the restarts cut off the command in 9 of 12 tries when it was run within three seconds of the start.

**Test.** python/tests/regressions/test_copied_folders.py, and the rulings in succession.rs. Without the fix the write is lost, or the cluster stays down.

**Cost.** A cluster that is moved, or whose only member's log has a damaged end, starts about two seconds later, and leaves a folder `lost-*` on each server. That grows towards the size of the data until
the operator deletes it. A server that answers but cannot read its files holds the restore up until it is mended or stopped. An operator who means to go back, and starts later members on their own folders before any write, must now
choose between the logs.

**Limits.** While some server runs a release that has no steps of a restore, the history begins within the old group, as before. Images of disks are not recognized as copies. So images of all the members of an earlier time, started
while the others are down, still go on by themselves, [until the others return](old_images_of_a_grown_cluster_overrule_the_majority.md).

**What else was considered.** Only asking more servers does not help, since the others may be down. Letting the old group elect a leader to make the restore would raise its term, and a later
`shoal restore` would then take the old log for the longest.

**Review.** A tester who had not seen the fix reran the first script in its three forms, and moved clusters of one to seven servers about 130 times, with kills, pauses, keys, string ids and earlier
releases, and lost nothing. Aimed faults then showed three bugs of the automatic restore: it went on from a short log if the other members hung as it began, servers without a seat never followed it if
it had reached only two members, and one full disk held it up. The tester also showed, on real images, that the limit above loses acknowledged writes.
Each now has a fix: [the short log](moved_cluster_goes_on_from_its_shortest_log.md), [the servers without a seat](seatless_servers_never_join_a_moved_cluster.md),
[the full disk](one_full_disk_keeps_a_moved_cluster_down.md) and [the images](old_images_of_a_grown_cluster_overrule_the_majority.md).
