# The image of a founder that had since lost its seat never gave way

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** A cluster grew from one server to six, and the first lost its seat in the catalog. Started on its image before the others, it stayed a cluster of its
own beside them, served old rows, and took writes.

**Cause.** Giving way took a Raft message or a feed from the other side, and a leader sends neither to a server without a seat.

**Fix.** A catalog's only member now asks for a feed from any server that claims it and that it has never heard of (`Feeder::meet_strangers`).

**Test.** `test_old_images.py::test_the_image_of_a_server_that_has_lost_its_seat_gives_way`.

**Cost.** None while no such server calls.

**Review.** A tester who had not seen the fix reran the script twice, and all six servers answered with the acknowledged write and then with a new one. By reading, asking a
stranger for a feed adds no rule for giving way, and only a server that is the sole member does it.
