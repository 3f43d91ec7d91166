# A group could not be added again after about 200 replacements

**Status:** fixed

**Found by.** An independent review.

**How it showed.** With 256 named columns the addition was refused for good after under 200 rounds, and without names after about 1,020.

**Cause.** Dropped groups counted against the limits on tables and on the names of columns.

**Fix.** From format 13 they count against neither. Once the schema passes 64 KiB, a dropped group that no kept epoch has keeps only a digest of its columns, by which a write without names is still judged. Manifests never have the names of such groups, so replicas agree whenever they hear of it.

**Test.** `test_dropped_groups_leave_room_for_the_names_of_new_ones` in `python/tests/regressions/test_replaced_groups.py`.

**Cost.** Each dropped group still takes about 50 bytes of the schema, so a graph must be renewed after some 25,000 replacements, by estimate, and its saves get slower before that. Removing the entries was considered and not built: clients and servers take an unknown table for one that they have yet to hear of, and a replica's log names tables too.
