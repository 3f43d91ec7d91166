# An ingest skipped equal records of another relation

**Cause.** The digest in an ingest's bookmark covered its records, and not their tables. Under a name that was used before, the same records for another relation counted as written.

**Fix.** The digest is salted with the names of the types and groups. A plain graph's is unchanged.

**Test.** `python/tests/regressions/test_groups.py`.
