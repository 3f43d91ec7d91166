# The strings of dropped nodes filled memory and disk

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** With `--drop-idle`, after 60 turnovers of 20,000 nodes, a graph with string ids took 188 MiB of disk, and one with integer ids took 10. Memory grew likewise, until writes were refused.

**Cause.** The table of strings is a hidden graph without a window. Every string that was ever written stayed a full node of it, with a slot, an entry in the directory and a padded row.

**Fix.** The strings leave memory, and shrink on disk. **They are not deleted**, since no table of bounded size keeps both promises. If S has the hash H and is forgotten, a later T with the same hash gets H, and S must then share it or change.

A tombstone of the integer and a second hash would take 16 bytes. But it makes "two strings are never one node" a matter of chance, and it must know which nodes every pin and every batch in a trainer's hands still has. Keeping the string itself
costs little more, and has no race, because the table's contents do not change at all. So a replica of such a table puts its new nodes in an *archive* (`graph/src/archive/`), which is a few sorted files with only their indexes in memory.
It gives the same answers at every epoch, so clients of any release work as before. The files are in the manifest, so copying, parity, the scrub and restores cover them. The same run now takes 43 MiB of disk against 11.

What still grows, for each string on each replica, is its length plus 15 to 20 bytes of disk, and 1/128 of that in memory. Imported strings, and those written before format version 10, stay in memory until [a renewal](../../docs/renewal.md).

**Test.** `python/tests/regressions/test_idle_strings.py`. Without the fix its first test waited in vain for the disk to shrink. The second has two colliding strings, a pin, a restart and a lost disk.
`crates/graph/tests/graph/archive.rs` bounds the memory, compares the archive with a plain list through merges and restarts, and flips bits in its files. Once, by hand, three racing writers brought 1.3 million strings
through a rolling upgrade from the last release, kills, wiped disks and damaged files, and every string kept its integer.

**Cost.** Format: two new kinds of file, from version 10 on. Speed, only with both string ids and `--drop-idle`, in a debug build on a busy machine: `names` and `ids_of` took 5 microseconds a string instead of 1,
and writes in which every string was new took twice as long. A look-up reads the disk if the kernel has not cached the block. Behavior: the hidden graph refuses a write that does anything but add strings,
and an archived string has no neighbor list there, so sampling the hidden graph itself fails.

**Review.** An independent review found no wrong name, lost string, shared integer or halted replica. On real servers it tried failing calls on the archive's files at a start, a look-up, a checkpoint and a merge, kills in the middle of saving,
flipped bits in every such file of all three replicas, restores to an earlier checkpoint, a rolling upgrade that went back once, an old client, moved replicas, a pin, a renewal with colliding strings, and six racing writers on servers
that had few descriptors and were killed and wiped. Loss of power was checked only by reading. The fuzz target `replica_files` now has an archive too, and 113,000 random edits of it caused no panic.

It found two faults, and fixed them. Memory still grew by 30 bytes a string until the kernel killed the server, [in the catalog's log](catalog_log_outgrows_memory.md). And the disk that merging a backlog of runs takes was not counted as
owed, so that 39 MiB were left of a reserve of 187. Now 96 are (`the_disk_that_merging_a_backlog_takes_is_owed`).

**The disk still grows without bound,** and only a renewal frees it. Strings of about 16 bytes took 31 bytes each on each of three servers, and strings of 116 bytes from `shoal ingest` took 135. The catalog refuses a partition's
4.3 billionth string. With nothing cached, each string takes about one read of the disk: at 3,000 reads a second, 5,000 strings took 1.9 s, and 20,000 missed the default deadline.
