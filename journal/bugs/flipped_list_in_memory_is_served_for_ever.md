# A bit that flipped in a neighbor list was saved under a good checksum
**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** After one bit of an edge's attribute was flipped in a server's memory, that server served the wrong value for good, also after a merge and a restart.

**Cause.** Lists were checked only as they were loaded. A merge copied them from memory into new files. So did a checkpoint, from its records of recent epochs.

**Fix.** Each column of a stripe keeps its checksum in memory. The tails have a running checksum over each entry's place, epoch and words, and each record of an epoch has one too.
A merge checks its stripes and tails before it reads them and again before it commits. A checkpoint checks each record. The memory scrub checks all stripes and tails, and clears
a remembered start of the window that its list does not bear out. Damage has the replica repaired.

**Test.** `crates/graph/tests/graph/flips.rs` flips a bit in a stripe, in a tail and in a record. Without the checks, the scrub and the save succeed.
`python/tests/regressions/test_content.py::test_a_list_that_changed_in_memory_is_repaired_and_never_saved` does it to real servers, with one replica and with three.

**Cost.** A merge reads its source twice more, and applying an entry hashes it twice. Neither was measured. As with rows, damage can be served until the scrub or a merge reaches it.

**Review.** An independent review played the script, ran the tests and read the checks, and found no fault in them. It added checks for [the tables of nodes](flipped_node_in_memory_is_saved.md).
