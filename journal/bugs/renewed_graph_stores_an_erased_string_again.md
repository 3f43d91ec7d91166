# A renewed graph stored an erased string again

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A late payment of an erased customer came through `shoal ingest`. It was refused, but the copy had stored the string.

**Cause.** An ingest stores all strings ahead of its writes, and relies on the table to leave out erased ones. A copy's table does not know those.

**Fix.** An export says that its graph had erasures. In the copy, an ingest stores a string only for a record that may create its node. The copy still does not know which strings were erased. So if such a record is refused for its time, its string stays, as any new string of a failed write does. Exporting the erased integers would close that, and was not built.

**Test.** `test_strings.py::test_a_copy_stores_no_erased_string_for_a_record_that_creates_nothing`.

**Cost.** In such a copy an ingest stores new strings between its writes, and not ahead of them.
