# The status spoke of old disks after a new server had failed to join

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** A new server was started while the catalog had no majority. When the majority returned, the status said for up to ten seconds that the catalog had gone
back to old disks.

**Cause.** [That status](healthy_while_images_have_forgotten_servers.md) goes by claims from servers that are not on the roster, and the new server made such claims.

**Fix.** A server claims others only once it is on the roster itself.

**Test.** `test_old_images.py::test_a_server_that_could_not_join_is_not_taken_for_a_forgotten_one`.

**Cost.** None.

**Review.** A tester who had not seen the fix reran the script with the new server stopped and with it running, and no status spoke of old disks. In seven runs all founders
were wiped, and one later server, with or without a seat, ran or started before or after them. No second cluster remained in any.
