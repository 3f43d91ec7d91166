# One read error stopped a joining server

**Status:** fixed

**Found by.** An independent audit of the promises.

**How it showed.** An audit met it in a storm with I/O errors. A server that waited for the catalog after a restart exited, because one read of its file
`identity` failed.

**Cause.** That read was the one step of a start that did not wait out a failing disk.

**Fix.** It is retried like the others (`server/src/joining.rs`).

**Test.** `python/tests/regressions/test_storage.py`: `test_a_read_error_while_a_server_joins_does_not_end_it`. Without the fix the server exits.

**Cost.** None.

**Review.** An independent review failed every open, read, stat and listing of the small files and of the catalog, for a second or two, both as a server started and as it waited for a majority. It never exited, and the cluster healed each time.
