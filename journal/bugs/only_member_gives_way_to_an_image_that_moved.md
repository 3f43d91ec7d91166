# A catalog's only member gives up its log for an image whose own server has been removed again

**Status:** fixed. The last section says how. The rest is from when it was open.

**Found by.** A tester of the latest fixes.

**How it showed.** A cluster of one server moved to another, and took a write. The first server started on an old image, two new servers joined it, and it was removed
again. The second then started with all four addresses as its `--cluster`, and set its log aside.

**Cause.** An only member [gives way](only_member_gives_way_to_an_image_that_grew.md) to a history with more servers if it knows none of that history's voters. That
is how the image of a founder without a seat finds its cluster.

**Fix.** The related fix narrowed that rule, and this case is left. It was found too late to test another. Asking whether the other side has this server on its roster
should tell the two apart.

**Test.** `python/tests/known_bugs/1-lost-data/only_member_gives_way_to_an_image_that_moved.py`, which is expected to fail.

**Cost.** None.

**Review.** There is no fix to review. The tester saw it in two of two runs, and not in a control.

## The fix

[No side gives way if it would lose a write](../forks.md). See `test_old_images.py::test_an_only_member_keeps_its_log_for_the_image_of_a_server_that_it_replaced`.
