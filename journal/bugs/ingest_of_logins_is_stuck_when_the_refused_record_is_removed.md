# An ingest is stuck if the record that placed an edge without `known_at` is removed

**Status:** fixed, by a change of rule

**Found by.** A tester.

**How it showed.** A run stopped at an edge with an unknown node, and the user removed that line. Every later run said that the records differ from those already ingested. Nothing was lost or doubled.

**Cause.** An empty `known_at` [is sorted with a neighbor's](ingest_of_a_file_backdates_logins_without_known_at.md). Without that neighbor it moves in among the written records, or out of them.

**At first.** None was tried. Correcting the line keeps the order. The earlier fix stays, since without it reads see the future.

**Fix.** A file gives `known_at` for every record or for none, so no record's place depends on another's. [The decision](../ingest-by-rule.md) has the reasons.

**Test.** `regressions/test_known_at_in_files.py::test_known_at_is_given_for_all_of_a_file_or_for_none`.

**Cost.** The column is read once more, for files that are not wholly written.
