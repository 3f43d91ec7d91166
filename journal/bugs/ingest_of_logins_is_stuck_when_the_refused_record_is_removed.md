# An ingest is stuck if the record that placed an edge without `known_at` is removed

**Status:** open

**Found by.** A tester.

**How it showed.** A run stopped at an edge with an unknown node, and the user removed that line. Every later run said that the records differ from those already ingested. Nothing was lost or doubled.

**Cause.** An empty `known_at` [is sorted with a neighbor's](ingest_of_a_file_backdates_logins_without_known_at.md). Without that neighbor it moves in among the written records, or out of them.

**Fix.** None was tried. Correcting the line keeps the order. The earlier fix stays, since without it reads see the future.

**Test.** `known_bugs/3-times-and-feeds/ingest_of_logins_is_stuck_when_the_refused_record_is_removed.py`.

**Cost.** None.
