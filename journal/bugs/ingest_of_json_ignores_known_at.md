# An ingest of JSON ignored `known_at`

**Status:** fixed

**Found by.** An independent review.

**How it showed.** An edge that became known at 50 was seen as of 20.

**Cause.** Lines had a parser of their own, which lacked the field.

**Fix.** It is read. Lines also use the rules of files for names and numbers now: any case, booleans, nulls, and the graph's own columns by default.

**Test.** `regressions/test_ordinary_tables.py`: `test_a_line_may_say_when_its_edge_became_known`.

**Cost.** None measured. The digest still leaves `known_at` out, so that earlier bookmarks stay valid.
