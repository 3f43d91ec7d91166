# Returning members gave way to an image whose server had once had a new disk

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** A cluster grew from one server to three, and the first later got a new disk. After a stop, that server started on an image from when it was alone, and
three new servers joined it. The other two returned, and set aside their logs, with an acknowledged write.

**Cause.** [A fix](bug-old_image_seats_a_server_and_overrules_the_majority.md) has the servers that an image has seated follow it once the larger side has seated it anew.
The returning members took themselves for such servers.

**Fix.** That rule now holds only for a process that has itself met that voter in its own history (`Seniority::yields`).

**Test.** `test_old_images.py::test_returning_members_keep_their_logs_if_the_image_has_been_seated_anew`.

**Cost.** A server that an image has seated, and that restarts just as the image gives way, keeps its files and warns. An operator must then empty its folder.

**Review.** The tester who found the bug and proposed the fix reran the script twice, and both sides kept their files. New servers that an image had seated still followed
it. With the two members paused and not stopped, [the write is still lost](bug-images_that_outgrow_the_cluster_overrule_it.md), in a case that kept it before the fix that
is named under Cause.

A second tester, who had not seen the fix, saw the same for stopped and for paused members, and found that the fix costs more than is said above. If the servers that an
image has seated are down when it gives way, they do not follow it when they start. Two of them are a majority of their three voters, so they go on as a second cluster
and acknowledge writes, while the real cluster's status is healthy. That happened in three of three runs, and in neither of two before this fix.
