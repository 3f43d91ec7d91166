# A second server that lost its disk while it was made a voter stopped all writes

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** No leader was ever elected again, even after a restart of both servers.

**Cause.** The rule that lets one of two voters go on alone ignored a joint membership.

**Fix.** It now applies to either set of a joint membership, provided that the survivor is in the new set (replication/src/rejoin.rs).

**Test.** crates/replication/tests/simulation/scenarios.rs::the_second_member_may_lose_its_disk_at_any_moment_of_its_promotion. Without the fix no
command is acknowledged again.

**Cost.** None.

**Review.** An independent review ran the original script again, and reasoned through each joint membership with a set of two. It found none in which
the survivor could lack a committed entry.
