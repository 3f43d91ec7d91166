# A write that the catalog refused stored an erased string again

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A consumer repeated an erased customer's payment under a bookmark that had moved. The write was refused, and the string was back in the files for good.

**Cause.** The gateway told the writer to store the string before the catalog had judged the bookmark or the times.

**Fix.** The write goes to the catalog first, marked as lacking strings, and the writer is told to store them only if nothing else is wrong. The catalog notes those ids. If no write creates their nodes within ten seconds, a server erases the strings again and has them purged.

**Test.** `test_strings.py::test_a_refused_write_stores_no_erased_string`, and the test after it.

**Cost.** A write that creates an erased string's node anew stores its parts twice. It needs format level 3.
