# A renewal from bare data frames can still lose writes at the swap

**Status:** open

**How it showed.** A graph was exported and then written. The export was imported as data frames, without `bookmarks=`. The swap exited 0 and the write was
gone, if a second export had been made in between, or if the copy had taken one write.

**Cause.** The catalog can only [presume](bug-swap_of_an_unrelated_import_drops_writes.md) which export such an import has copied.

**Fix.** The presumption was built, and covers the plain case. In these two the catalog sees the same as in a sound renewal or replacement. Two things are left
to try: an export could put its graph and epoch in the metadata of its Parquet files, which `pyarrow` keeps and pandas can; or every swap of a graph of unknown
origin could need `--force`.

**Test.** `python/tests/known_bugs/1-lost-data/renewal_from_bare_frames_loses_writes.py`, which is expected to fail.

**Cost.** None.

**Review.** An independent review found both cases.
