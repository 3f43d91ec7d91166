# An Arrow stream that served two relations left the second empty

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The import succeeded with no edges in the second relation.

**Cause.** Python read the stream once for each use.

**Fix.** Each object is written once, with the columns of all its uses.

**Test.** `regressions/test_ordinary_tables.py`: `test_one_stream_serves_two_relations`.

**Cost.** None. A stream that the caller has already read still looks like an empty table.
