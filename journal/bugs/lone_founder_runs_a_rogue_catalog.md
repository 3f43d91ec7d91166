# A founder that knew its cluster still founded a Raft group

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** With a second address in `--cluster`, as the documents advised, a wiped founder led a second Raft group, and logged that the
catalog was lost and that every folder should be emptied.

**Cause.** Whether a server founded a group depended only on the catalog's files, and not on what else it knew.

**Fix.** A server that has a cluster's identity or a saved roster is never a founder (server/src/life.rs). The leader of such an empty group, left by
an earlier release, gives it up. The advice is gone.

**Test.** python/tests/regressions/test_founding.py::test_a_lone_founder_with_a_second_address_starts_no_raft_group, and
test_founders_that_lost_only_the_catalog_start_no_raft_group. Without the fix each finds a second group.

**Cost.** None.

**Review.** An independent review found that a waiting member refused every call that named no cluster, even the questions of a member whose
`identity` was damaged. With one such member and one damaged log, three servers never started. Now only admissions are refused
(test_a_member_with_a_damaged_identity_hears_one_with_a_damaged_log).
