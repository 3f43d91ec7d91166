# An unfinished import with string ids had to be dropped by hand

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** An import of other data under the same name was refused.

**Cause.** The hidden table of string ids is committed first, and a committed graph is never replaced.

**Fix.** The catalog replaces such a table if its graph has not been committed. The unfinished graph then cannot be committed, since its table has another
digest.

**Test.** `python/tests/regressions/test_ingests.py::test_an_import_with_other_string_ids_replaces_an_unfinished_one`, which fails at 3343da7.

**Cost.** It needs format version 10.

**Review.** An independent review ran the original script again, and raced two imports of different strings four times. One won each time, and the graph had its
strings. A loser can take long to give up, and may then blame the servers.
