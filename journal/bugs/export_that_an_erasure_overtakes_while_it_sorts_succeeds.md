# An export succeeded although an erasure had overtaken it

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A node was erased while an export wrote its sorted tables. The export ended well, with the node's row and edges.

**Cause.** It compared only what its own reads had heard, and made no more of those.

**Fix.** It asks the cluster just before its tables appear.

**Test.** `test_erasures.py::test_an_export_fails_if_an_erasure_ends_after_its_last_read`.

**Cost.** None.
