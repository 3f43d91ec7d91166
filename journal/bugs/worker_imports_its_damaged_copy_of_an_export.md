# A worker imported its damaged copy of an export

**Status:** fixed

**Found by.** An independent review.

**How it showed.** With `--workers servers`, a flipped bit in one server's copy became a wrong feature.

**Cause.** Workers skipped the checksums if names, sizes and times agreed.

**Fix.** The importer hands its checksums over, and a worker checks each local file before it first reads it.

**Test.** `regressions/test_imports_that_would_change_data.py`: `test_a_worker_refuses_its_damaged_copy_of_an_export`.

**Cost.** A worker reads each file that it uses once more, as a whole. That was not timed.
