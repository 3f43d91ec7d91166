# An ingest doubled a part of a file that was still there

**Status:** fixed

**Found by.** A tester, in the fixes of the ingest.

**How it showed.** An hour of a finished day was exported again, with the same ids and times, and all of it was written twice.

**Cause.** The graph was asked only after a deletion, and only about four edges of each new file.

**Fix.** It is always asked, about every edge that is no later than the feed's latest, or a sample of 1,024 if there are more. An edge that was late when it was first written is found too.

**Test.** `regressions/test_changing_folders.py`: `test_a_few_old_edges_among_many_new_ones_are_refused`.

**Cost.** Nothing for a feed whose files are in order of time. A run with late edges, or with ids and no times, makes up to 4,096 reads of 16 million neighbors in all.
