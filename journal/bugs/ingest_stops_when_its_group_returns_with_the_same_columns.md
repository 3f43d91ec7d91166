# An ingest stopped when its group had been replaced several times by an equal one

**Status:** fixed

**Found by.** A tester.

**How it showed.** A group of 256 named columns was dropped and added again. After about seven times, a running ingest was told that it had other columns.

**Cause.** [Expired groups forget their columns' names](group_cannot_be_added_again_after_many_replacements.md), and one of the gateway's two comparisons still used the names.

**Fix.** It compares their digests.

**Test.** `test_groups.py::test_a_writer_goes_on_once_the_names_of_its_first_group_are_forgotten`.

**Cost.** None.
