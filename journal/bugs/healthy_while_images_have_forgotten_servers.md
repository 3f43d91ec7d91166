# The status was healthy while half of the members waited with later writes

**Status:** fixed

**Found by.** A tester of [the fix for old images](old_images_of_a_grown_cluster_overrule_the_majority.md).

**How it showed.** A cluster grew from one server to two, or from two to four. The first servers were then put back from images. The others kept their later writes and waited, since they were no majority.
The status of the images was healthy, and did not mention them.

**Cause.** The status asked only the servers on the roster, and the images' roster was from before the others had joined.

**Fix.** The waiting servers already greet the servers on their own roster several times a second. A server that has lately been greeted by a server of its cluster which its catalog has never heard of
is not healthy. Its status names that server, and says what to do (server/src/admin/survey.rs).

**Test.** `test_old_images.py::test_the_status_names_the_servers_that_images_of_half_have_forgotten`, which also follows the advice and gets the later write back.

**Cost.** The status stays `DEGRADED` for ten seconds after such a server has stopped. The images still serve and take writes. A new server that has joined them is not greeted, so its own status does not show the problem.

**Review.** A tester who had not seen the fix found that the status names the waiting servers when half of the members are on images. It also spoke of old disks where
there were none, for up to ten seconds, after a new server had been started during an outage. The waiting servers' own status advises waiting for an election.
