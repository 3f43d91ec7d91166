# An image that is cut off from the other servers gives new clients old data with a false lag

**Status:** fixed. The last section says how. The rest is from when it was open.

**Found by.** An independent audit of the promises.

**How it showed.** A cluster had grown from one server. That server came back on an image from when it was alone, while it was cut off from the others. About a third of
the new clients that listed all servers got the image's rows, with a lag under a second. Clients that were connected already were not affected.

**Cause.** The image is a whole cluster, and [cannot know better](writes_to_old_images_are_set_aside.md). A new client believes the first server that answers.

**Fix.** None has been tried, since it was found too late to test one. A client could notice that the catalog which answered lacks some of the addresses that it was
given, and ask those too.

**Test.** `python/tests/known_bugs/2-wrong-answers/cut_off_image_answers_new_clients_stale.py`, which is expected to fail.

**Cost.** None.

**Review.** There is no fix to review. The auditor saw it in two of two runs, and not in a control.

## The fix

The cause above was wrong. Discovery found the right cluster: clients that listed only the two real servers got stale rows too, 13 of 30. Their first read went to the image as a replica, and claimed only the import's epoch.
The first map now has the newest epoch, and a new client counts that epoch and its branch as seen. The image refuses such a reader. It is not made the client's `min_epoch`, so that a partition which has halted can still be read.

`test_old_images.py::test_an_image_that_is_cut_off_answers_no_new_client` has 0 stale reads of 40. A client that reaches only the image is [the impossible case](../../docs/promises.md#what-no-server-can-know).
