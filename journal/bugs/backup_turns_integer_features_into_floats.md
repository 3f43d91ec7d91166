# A backup turned integer features into floats

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The printed command lacked `--dtype`.

**Cause.** It named the type only for 8 bits, and the import ignored that of `export.json`.

**Fix.** It is printed, and is the import's default.

**Test.** `regressions/test_proofs.py`: `test_an_import_takes_its_options_from_the_export`.

**Cost.** None.
