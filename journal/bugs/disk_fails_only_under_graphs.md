# An idle server was healthy although its graphs' disk took no writes

**Status:** fixed

**Found by.** This was not recorded. It came to light during the work on related bugs.

**How it showed.** With every sync under `graphs/` failing, as if that folder were on a broken disk of its own, the status of an idle cluster stayed `healthy`.

**Cause.** The trial write was made only at the top of the data folder.

**Fix.** It is made in `graphs/` too, to a file without a name.

**Test.** `python/tests/regressions/test_repair.py::test_an_idle_cluster_shows_a_disk_that_fails_only_under_the_graphs`, in which no problem was ever reported. The test there of a spare that cannot write
has a new case, `graphs/*/*`, so that it still meets a failure which the trial does not see.

**Cost.** One more small sync every two seconds.

**Review.** An independent review read the change and found nothing. The test passed four times of four on a busy machine, and the test of the spare has lost no case.
