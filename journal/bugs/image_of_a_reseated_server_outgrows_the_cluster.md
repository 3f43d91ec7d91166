# Returning members gave way to an image whose server had once had a new disk

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** A cluster grew from one server to three, and the first later got a new disk. After a stop, that server started on an image from when it was alone, and
three new servers joined it. The other two returned, and set aside their logs, with an acknowledged write.

**Cause.** It has the cause of [a related bug](images_that_outgrow_the_cluster_overrule_it.md), and came with [an earlier
fix](old_image_seats_a_server_and_overrules_the_majority.md).

**Fix.** See the related bug.

**Test.** `test_old_images.py::test_members_keep_their_logs_if_the_image_has_been_seated_anew`.

**Cost.** None of its own.

**Review.** A tester who had not seen the fix reran the script, with the other two servers stopped and with them paused. Both times they kept their logs and answered with the
acknowledged write, while the image's side kept its own history.
