# A moved cluster went on from a short log, and lost writes

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** All folders of a stopped cluster were copied. The members that had the latest writes hung a second after their start, and the new history was made
without those writes. The cluster then stayed split.

**Cause.** [The automatic restore](old_folders_of_a_grown_cluster_overrule_the_majority.md) refused a log that was longer than the copies', but not one that was
shorter.

**Fix.** It needs the longest log of the copies, and an answer from every member.

**Test.** `python/tests/regressions/test_copied_folders.py::test_a_moved_cluster_begins_no_history_while_members_hang`. It is a race, and two of its three cases failed
without the fix.

**Cost.** A moved cluster waits for a member that hangs, or for `shoal restore`.

**Review.** A tester who had not seen the fix moved clusters of three to seven servers 113 times, most of them with kills, pauses or a lagging server. Each came up unaided
with every acknowledged write. The first script lost nothing in three turns.
