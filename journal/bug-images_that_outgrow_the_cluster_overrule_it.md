# The side of an old image can overrule members that were paused, if it has outgrown the cluster

**Status:** open, and fixed for members that were stopped

**Found by.** A developer, while fixing [a related bug](bug-old_image_seats_a_server_and_overrules_the_majority.md).

**How it showed.** A cluster had grown from one server to three. The first was started alone on an image from before that, and three new servers joined it. It was then
wiped, and seated again. When the other two returned, they set their logs aside, and an acknowledged write was only in their folders `lost-*`.

**Cause.** Only a member that both sides name shows which side went on from images. Once there is none, the side that knows of more servers wins.

**Fix.** Members that had been stopped [now keep their logs](bug-image_of_a_reseated_server_outgrows_the_cluster.md). That leaves those that were paused or cut off all
the while. Comparing the logs was tried, and cannot decide this. They see exactly what two new servers see whose image has just given way to a larger cluster: a history
with more servers, in which a voter that they have met has been seated anew. Those must give way, or they would go on as a second cluster. The image could leave word with
them before it gives way, which has not been tried.

**Test.** `python/tests/known_bugs/1-lost-data/images_that_outgrow_the_cluster_overrule_it.py`, which is expected to fail.

**Cost.** None.

**Review.** A tester agreed that the logs cannot tell the two cases apart, and proposed the partial fix.
