# An ingest that an earlier release began goes on without `known_at`, in silence

**Status:** fixed, by a change of rule

**Found by.** A tester.

**How it showed.** 28813b8f began a folder of edges of a relation without times, and stopped. This release wrote the rest without their `known_at`, as 28813b8f would have, but without its note that the column is left out.

**Cause.** A group that was begun unsorted must keep its order, and `sort` in `ingest/sorted.rs` also drops its times.

**At first.** None was tried.

**Fix.** A run is refused if a group is partly written, and one of its pieces has a `known_at` of which the saved order knows nothing. That also covers rows, whose `known_at` every earlier release ignored.

**Test.** `regressions/test_known_at_in_files.py::test_files_that_were_begun_without_their_known_at_are_not_finished_without_it`. It makes the saved order of format 13 by renaming the column, and does not run that release.

**Cost.** None.
