# Old images from before the cluster grew overruled the majority

**Status:** fixed

**Found by.** A tester of backups.

**How it showed.** The tester took an image of the disk of a cluster's only server, grew the cluster to three, and wrote. After a stop, the first server started on its image a few seconds before the
others. The two whole servers set their logs aside, and the write was gone. With two images among five servers, or when all started at once, both sides sometimes set their logs aside and the cluster stayed down.

**Cause.** The images were a majority of the members that they knew of, and elected a leader. That side took the returning servers over in three ways. Its messages said that it had a majority, without saying of whom, so
the receivers discarded their logs. It fed their mirrors, so they joined it and judged their replicas by its catalog. And if it had reached a later term, a starting member took its log for the longest.

**Fix.** A log *predates* another if its list of voters is an earlier entry, and lacks a voter whose seating the other has seen committed (replication/src/voters.rs). Raft messages and feeds now name their sender's voters. A server
takes no feed from a log that predates its own, and no Raft request from a majority of such logs (server/src/catalog/seniority.rs). A starting member treats a longer log that predates its own as a lost disk
(replication/src/rejoin.rs). None of that holds once most of the server's own voters have answered from the old side, so images of a majority go on as before. Otherwise the whole servers elect a leader, and the old side gives way to it.

**Test.** python/tests/regressions/test_old_images.py. Without the fix, the cases with a minority fail.

**Cost.** Each Raft message and each message of a feed is longer by the voters' addresses. They are appended, so no format version is needed. A mirror starts only once its server has tried to read its log. If exactly half of the voters
run on such images, or too few of the others return, the whole servers keep their files and wait, where they used to join the old side.

**Limits.** An image cannot be told from a restart, so the old side serves and takes writes until the others return. Those writes are then only in its folders `lost-*`. The old side is not recognized while it runs an earlier release.
Servers without a seat, and an old side that changes its own members, needed [a further fix](old_image_seats_a_server_and_overrules_the_majority.md).

With images of a *majority* that have reached a later term than the servers added since, those servers serve the images' history but the cluster does not become whole. It was the same before this fix.

**What else was considered.** Comparing the voters only where a member discards its log is not enough, since a starting member has applied too little to tell the histories apart, and its mirror follows any feed. Dropping the old side's replies as well would stop a
group of three, in which a starting member needs an answer from both of the others.

**Review.** A tester who had not seen the fix played 88 rounds of adding, removing, replacing and wiping members under writes, kills and pauses, some with an unreadable log or
with servers of 3343da7. No write was lost, and the cluster always became whole. Images of a minority gave way, unless the old side seated another server first: with an image of a running server,
that limit lost an acknowledged write in 4 of 4 runs, as it did before the fix. With images of exactly half of the voters, [the status was healthy](healthy_while_images_have_forgotten_servers.md) and did not list the servers that wait.
