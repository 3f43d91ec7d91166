# A copy lost the dates of edges without times, and stored rows that still waited

**Status:** fixed

**Found by.** The seeded test of copies, before a release had it.

**How it showed.** The copy showed a written edge without a time in all of the past, and so got no proof. It also superseded a slower feed's row that the original kept.

**Cause.** [What waits for the clock](../waiting.md) was built beside the work on whole exports, and neither knew the other.

**Fix.** An export has `known_at` for every relation of a graph with times, and marks the rows that wait. The importer [puts both back](../waiting.md#copies).

**Test.** `regressions/test_copies_of_waiting_records.py` copies a graph at a random moment of three feeds, and `graph/tests/graph/carried.rs` restarts such a copy.

**Cost.** Two columns in an export's nodes, and 8 bytes of temporary disk for each row with a time, in an export and in an import.
