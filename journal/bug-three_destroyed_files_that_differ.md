# A partition stays down if each replica has lost much of a file that only it had

**Status:** open

**How it showed.** Three replicas saved the same writes in different steps. Once the stored parts were gone, one file of more than 32 KiB was overwritten with zeros on each. Every row and
edge is intact on some server, but the partition stays down. Its files are kept, and no wrong answer is given.

**Cause.** No peer has the file, and its [parity](bug-three_damaged_checkpoints_that_differ.md) mends only 31 KiB in each 2 MiB.

**Fix.** In part. The lists and nodes of a checkpoint, and its rows, are two halves that each have their own checksums, and share only the nodes' slots. As a last resort a server now
*splices* its own lists with the rows of a peer that has saved exactly the same writes (`Manifest::with_rows_of`, and `splice` in `replicas/copy.rs`). The others then copy it. That mends the case as it was first shown, with
two logs and one file of rows destroyed. These cases are still open:

- Every replica has lost part of the same half. A manifest does not say which versions a file of rows held, and compaction mixes epochs in one file, so the sound files of several replicas cannot be proved to hold every version.
  A missing one would be served as its predecessor, which is worse than no answer. That repair needs a digest of a checkpoint's contents that does not depend on its files, which is a new format.
- The two sound halves hold different writes, as is likely if the servers stopped under load. The later half would have to be written again without its last epochs.
- The graph drops idle nodes, so that its replicas' slots differ.

None of these is impossible, unless some row or edge was in a destroyed file on all three disks.

**Test.** For splicing, `one_replicas_lists_are_spliced_with_anothers_rows` in `crates/server/tests/simulation/repairs.rs` and in `python/tests/regressions/test_storage.py`, where no replica opens without it.
`lists_are_not_spliced_with_rows_that_lack_a_write` guards the condition, and every history of `crates/graph/tests/graph/random_histories.rs` now ends with a splice.
`python/tests/known_bugs/1-lost-data/three_destroyed_files_that_differ.py` now destroys a file of rows on each server, and is expected to fail. With the argument `control` only two disks are damaged.

**Cost.** A repair that fails asks the peers once more. There is one more kind of temporary folder, `splice/`.

**Review.** An independent review found that a sound fix was not impossible, and wrote the splice. A second one could not make it give a wrong or stale answer. On real servers, with times, a
window, pins and created nodes in two partitions, every answer was the same before and after a splice, also when all servers were killed eight times in its middle, and after a restore. When the
only sound rows, or the only sound lists, lacked one write, the partition stayed down. It found that a splice was refused needlessly if the rows had been compacted at a later epoch which changed nothing in
the partition. The result now takes the later epoch, and the random histories give the two halves different pins, horizons and empty epochs. The test on real servers waited 60 s for parts that
took 47 s or more to go, and sometimes over 60 s. It now deletes them itself, once every replica has saved the last write.

A second reader found the changed test of the splice as strict as before. In one of its runs two replicas had the same file of rows, so ordinary mending was enough: it does not need the splice every time.
