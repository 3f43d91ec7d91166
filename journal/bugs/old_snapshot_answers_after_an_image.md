# An old snapshot goes on answering after all disks went back to images

**Status:** fixed

**Found by.** An independent audit of the promises.

**How it showed.** In the audit's `restores` with seed 2161, all disks went back to images with no `shoal restore`. One call of an old client's snapshot was answered, where [restoring.md](../../docs/restoring.md) says that
every call fails. Its epoch was from before the images, so both histories hold it, and its bytes were right. 3343da7 does the same. The audit counts it as wrong, so `make audit` can end with status 1.

**Cause.** A server refused a reader only if its lineage contradicted the newest epoch that the reader had seen. It cannot contradict an epoch of a leader that it has never heard of, nor one that it has not
reached, since it may simply lag. Writes asked the catalog in that case, and reads did not. They also overlooked that the new history had passed the epoch under fewer leaders.

**Fix.** Reads now make the same check as writes (`State::holds`, in `Graphs::check_seen`). A server that lacks the reader's newest epoch waits 0.1 s for it, and then asks the catalog's majority. If the catalog lacks
it too, the call fails with `OtherHistory`, and so do live reads, which used to time out. A server that has been cut off from the catalog for a second cannot tell, and answers as before, with an epoch that both histories hold.

**Test.** `python/tests/regressions/test_names_and_histories.py::test_a_client_that_saw_an_epoch_which_images_took_back_is_refused`. Without the fix the snapshot answers.

**Cost.** A read of an older epoch waits until the server's mirror has the client's newest one, which is normally a few milliseconds after a write. For up to a second after it has lost the catalog's
leader, a server that lacks that epoch says that it is behind, and the client tries another or waits.

**Review.** An independent review read the check for ways to refuse a client of the present history, such as a lagging mirror, a new leader or a forgotten branch, and found none. It ran the test three times
on a machine with five times as many busy threads as cores, and it passed. It wrote no new variant, and changed nothing.
