# Two file names with the same short hash jammed an ingest

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** A new file was read in the place of an old one, and every run was refused. The chance was 5% by 30,000 files.

**Cause.** The saved order knew a file by 32 bits.

**Fix.** It uses 64 bits.

**Test.** `python/tests/regressions/test_ingests.py::test_files_whose_names_have_similar_hashes_are_told_apart`, which fails at 3343da7.

**Cost.** An ingest needs a bookmark for every 31 files, where it was 64.

**Review.** An independent review read the change, ran its tests, and went on with names that 3343da7 had begun, on growing folders whose files had random
names. It found nothing.
