# An old image led for a moment beside a running majority

**Status:** fixed

**Found by.** A tester.

**How it showed.** A server came back on an image from when it was the only member, while the members that had been added since ran on. New clients got the image's old row with a lag under a second, and its member
sometimes halted for good. With two servers, the image went on as the cluster.

**Cause.** A starting member asks the other voters what it may have forgotten. The image knew of none, so it led and committed entries before the first call of the others came.

**Fix.** A member that restarts as the only voter listens for 1.5 seconds, as a lone founder does. It then asks whoever has called it, and catches up like any member with an old disk (replication/src/rejoin.rs).

**Test.** `test_old_images.py::test_an_image_of_the_only_member_does_not_lead_beside_running_members`.

**Cost.** A cluster of one server takes 1.5 seconds longer to restart.

**Limits.** If no other member can reach the image in that time, it [leads until one does](writes_to_old_images_are_set_aside.md). The halt was probably a race between the image's first entry and the real leader's first message.
That race has not been removed, and can still be met if the first call comes just as the listening ends.

**Review.** A tester who had not seen the fix reran the script: none of 5,320 writes was lost, no read was stale, and the member did not halt. Under load, new clients got
old rows with a small lag only from an image that was cut off from the others, and for about a second afterwards.
