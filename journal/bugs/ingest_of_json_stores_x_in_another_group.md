# An ingest of JSON stored `x` in another group

**Status:** fixed

**Found by.** A tester, in the fixes of the ingest.

**How it showed.** Under `--group emb`, a line with only `x` overwrote `emb`.

**Cause.** `x` stood for any group's whole row.

**Fix.** Only the group's own name does.

**Test.** `regressions/test_chosen_rows.py`.

**Cost.** None.
