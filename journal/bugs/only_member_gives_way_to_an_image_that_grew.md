# A catalog's only member gave up its log for an image that had grown

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** A cluster of one server moved to another, and took a write. The first server then started on an old image, and two new servers joined it. When the
second restarted, it set its log aside.

**Cause.** An only member gave way to any forked history with more servers, since nobody can vouch for an image of it.

**Fix.** It does so only if it has never heard of any of that history's voters, as is true of such an image (`Seniority::yields`).

**Test.** `test_old_images.py::test_an_only_member_keeps_its_log_for_the_image_of_a_server_that_it_replaced`.

**Cost.** None.

**Review.** A tester who had not seen the fix reran the script, and the member kept its log and its write. A sibling remains: if the imaged server is removed again from its
own side, and the real member's `--cluster` names the new servers, it knows none of the voters and sets the write aside, in two of two runs.
