# One old image overruled a majority that was running, and writes were lost

**Status:** fixed

**Found by.** A tester.

**How it showed.** The only server's disk was imaged, and the cluster grew to three. That server, which still led, was killed and started at once on its image. The other two set their logs aside, and every write since the image
was only in their folders `lost-*`.

**Cause.** A follower asks its leader's address for the latest confirmation. The image had elected itself, and answered from another history. The follower then gave way without asking which side was the senior one.

**Fix.** A follower only ignores such an answer. Which side gives way is decided in one place (server/src/catalog/seniority.rs). The image also [listens before it leads](old_image_leads_beside_a_running_majority.md).

**Test.** `test_old_images.py::test_running_members_keep_their_logs_if_an_image_takes_their_leaders_place`.

**Cost.** None.

**Review.** A tester who had not seen the fix reran the script with two and with three servers, and the write was kept. In two runs under load, the first of three and of
five servers went back to its image twelve times in all, and no acknowledged write was lost.
