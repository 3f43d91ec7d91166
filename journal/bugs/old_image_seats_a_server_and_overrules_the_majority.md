# An old image that seats another server overruled the majority, and writes were lost

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** The only server's disk was imaged while it ran, and the cluster grew to six. After a stop, that server was started on its image together with a server
that had no seat, five seconds before the others. Those set their logs aside, the status was healthy, and an acknowledged write was only in their folders `lost-*`.

**Cause.** [The fix for such images](old_images_of_a_grown_cluster_overrule_the_majority.md) recognizes the old side by its earlier list of voters. Once that side has
seated a server in a later term, its list is the later one (`Voters::predate`).

A server without a seat also joined whichever side it reached first. That side did not place its replicas on it, and so allowed it to delete them.

**Fix.** A server without a seat saves, with its roster, how many servers have ever joined and who the members are. It joins a catalog that knows of fewer servers only once most of those members have turned out to be
in such a catalog (server/src/catalog/recollection.rs).

A server with an empty folder can still join the images, so members no longer go by which list of voters is the later entry. Before it talks to anyone, a starting member reads from its log which leaders made its committed entries.
So it knows for certain whether another log has forked from its own. If one has, and lacks some of its voters, the members that both sides name decide, since most of them must have gone back for a fork to happen. They give way
if most of them are on their own side, and the other side knows of more servers. The servers that they have seated follow them. Everyone else keeps its log, unless most of its voters are on the other side (server/src/catalog/seniority.rs).

**Test.** python/tests/regressions/test_old_images.py: the four tests from `test_old_images_that_have_seated_new_servers_give_way_too` on.

**Cost.** A starting member decodes its log once more. Raft messages, refusals and the first message of a feed are longer by the sender's latest leaders and its voters' ids, at most about a kilobyte. The file `roster` has one more field,
and is also written when the members change. None of this needs a format version. If most of the later members are lost for good, a server without a seat now waits for `shoal restore`, where it used to join the images.

**Limits.** If the images' side has taken in as many new servers as the cluster had gained, neither side gives way. Both keep their files, and say so in their logs.
A server of an earlier release decides as before.

**Review.** A tester who had not seen the fix reran the script, and put images back after 58 random series of changes of members. A minority of images overruled no write
in those, and restarts, wipes, backups, restores, cuts and upgrades under load lost none. The fix did bring [a new way to lose
one](image_of_a_reseated_server_outgrows_the_cluster.md), and an image of a server that had since lost its seat went on as a cluster of its own, as it did before.
