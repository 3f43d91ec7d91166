# A server that could not list a folder said that it waited for the catalog

**Status:** fixed

**Found by.** This was not recorded. It came to light during the work on related bugs.

**How it showed.** While a graph's `parts/` or `earlier/` could not be listed, a starting server waited, as it should, and went on once it could. But its log named only the data folder,
and `shoal status` said `is starting, and waits for the catalog`.

**Cause.** The error had no path, and the server's report did not hold it.

**Fix.** The error names the folder, and the report has it as the server's trouble with its disk. The status says `is starting, but it cannot open its graphs`, with the folder and the error.

**Test.** python/tests/regressions/test_storage.py::test_a_server_that_cannot_list_a_folder_says_so_and_starts_once_it_can. Without the fix neither the log nor the status names the folder.

**Cost.** None.

**Review.** An independent review read the change and ran the test again. The error keeps its kind, which is what a start goes by when it decides to wait. The simulation now goes by the kind too, and checks as much as before. It found nothing. The test later failed with long temporary paths, which the status broke across lines. It now wraps only at spaces.
