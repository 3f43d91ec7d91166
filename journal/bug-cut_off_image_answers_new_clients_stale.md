# An image that is cut off from the other servers gives new clients old data with a false lag

**Status:** open

**Found by.** An independent audit of the promises.

**How it showed.** A cluster had grown from one server. That server came back on an image from when it was alone, while it was cut off from the others. About a third of
the new clients that listed all servers got the image's rows, with a lag under a second. Clients that were connected already were not affected.

**Cause.** The image is a whole cluster, and [cannot know better](bug-writes_to_old_images_are_set_aside.md). A new client believes the first server that answers.

**Fix.** None has been tried, since it was found too late to test one. A client could notice that the catalog which answered lacks some of the addresses that it was
given, and ask those too.

**Test.** `python/tests/known_bugs/2-wrong-answers/cut_off_image_answers_new_clients_stale.py`, which is expected to fail.

**Cost.** None.

**Review.** There is no fix to review. The auditor saw it in two of two runs, and not in a control.
