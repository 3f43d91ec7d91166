# A failed read deleted acknowledged writes

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** Two servers held a write as a part. At their start one read of the file of parts failed on each, and ten seconds later the file was deleted.
If the read of the part itself failed, the partition waited until a restart.

**Cause.** A failed read was taken for the end of the file, or for a damaged part. A file that seemed to hold no needed part was then swept.

**Fix.** Reads in `replicas/parts/file.rs` have three outcomes. A file counts as closed, and so can be swept, only once it has been read to its end without an
error. Files and parts that could not be read are listed in `parts/unread.rs` and tried again every second, while the server works on and fetches from its
peers. A file that stays unreadable is deleted once the catalog's log has been cut past the epoch at which this process started.

**Test.** `crates/server/tests/simulation/repairs.rs::parts_that_cannot_be_read_for_a_long_time_are_kept`,
`python/tests/regressions/test_storage.py::test_parts_that_could_not_be_read_at_a_start_are_not_lost`, and the sweep in
`crates/server/tests/simulation/sweep.rs`, which fails each call on a file in turn. Without the fix the replicas never get the write.

**Cost.** An unreadable file of parts keeps its disk space for up to twenty minutes longer.

**Review.** An independent review read the part store for other errors that pass for an absence, checked that no commit can rely on a file that is deleted
unread, and played the script again. It found nothing.

Another checked a change to the simulation that came with this fix: a simulated server whose replicas fail to open with EIO tries again after a second, where the test used to panic (`simulation/world.rs`). The tests are as strict as before.
No earlier test could inject EIO, every other error still panics, and the sweep still demands every acknowledged write on every replica. It hides no fault, since a real server does the same, in `once_disk_works` at its start and in
`hosted.rs` later. The simulation has one graph, so it does not show that a graph whose folder keeps failing also keeps a starting server from serving the others.
