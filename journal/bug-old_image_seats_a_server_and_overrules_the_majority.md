# An old image that seats another server overrules the majority, and writes are lost

**Status:** open

**Found by.** A tester of the latest fixes.

**How it showed.** The only server's disk was imaged while it ran, and the cluster grew to six. After a stop, that server was started on its image together with a server
that had no seat, five seconds before the others. Those set their logs aside, the status was healthy, and an acknowledged write was only in their folders `lost-*`.

**Cause.** [The fix for such images](bug-old_images_of_a_grown_cluster_overrule_the_majority.md) recognizes the old side by its earlier list of voters. Once that side has
seated a server in a later term, its list is the later one (`Voters::predate`).

**Fix.** None has been tried for this case. The two sides would have to compare the last list of voters that they have in common.

**Test.** `python/tests/known_bugs/1-lost-data/old_image_seats_a_server_and_overrules_the_majority.py`, which is expected to fail.

**Cost.** None.

**Review.** Not yet reviewed.
