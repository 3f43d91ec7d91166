# Servers that an image had seated stayed a second cluster if they were down as it gave way

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** Two new servers joined an image and were stopped. The image gave way to the real cluster. The two then started, elected a leader, and acknowledged
writes that the cluster never had.

**Cause.** The first fix of [a related bug](images_that_outgrow_the_cluster_overrule_it.md) kept its evidence in memory.

**Fix.** The evidence is now in the folder of the server that gave way.

**Test.** `test_old_images.py::test_servers_that_an_image_has_seated_follow_it_although_they_were_down`.

**Cost.** None of its own.

**Review.** A tester who had not seen the fix reran the script. The two servers set their logs aside, and a write through them reached the real cluster. By reading, the file
is written only as the server restarts, so a kill in that moment leaves both sides with their files.
