# Three flipped bits lost a partition whose replicas had different files

**Status:** fixed

**Found by.** An independent review of earlier fixes.

**How it showed.** An independent review had three replicas save the same writes in different steps, waited until the stored parts were gone, and flipped one bit
on each, in a file that only that replica had. Every row and edge was intact on some server, but the partition stayed down. Under steady writes, most files but those
of the import are of this kind. The same held for a file that only two replicas had, if both copies were damaged.

**Cause.** A repair worked on whole files, and replicas choose for themselves when to save and to compact.

**Fix.** Beside each file lies `parity.NAME` (`graph/src/disk/parity.rs`). For each 2 MiB it has a checksum of every KiB, and 32 KiB of XOR. A file that no peer can give is rebuilt
from it, also in place on a full disk. That mends flipped bits, a run of up to 31 KiB in each 2 MiB that is overwritten, cut off or unreadable, and the loss of a whole file of up to
32 KiB. It fails if two damaged blocks in the same 2 MiB are a multiple of 32 KiB apart, which is so for one in 32 pairs. A mended file is used only if it matches the manifest's 64-bit
checksum, which is tested once for each attempt, so a wrong correction is no likelier than damage that goes unnoticed. [Wider damage](three_destroyed_files_that_differ.md) needs a salvage.

**Test.** `crates/graph/tests/graph/parity.rs`. In `crates/server/tests/simulation/`, `repairs.rs::damaged_files_that_no_peer_has_are_mended_from_their_parity`, the three tests after it, and
a sweep of failing calls. `python/tests/regressions/test_storage.py::test_written_files_that_are_damaged_on_every_server_are_mended_from_their_parity` has real servers, and without the fix no replica opens.
The older tests of repairs now damage a file's parity too, so that they still need the way of repair that they were written for.

**Cost.** 2% more disk and writing, up to 32 KiB more for each small file, and twice as many files. No manifest or message has changed, and the last release ignores the new files, though it does not delete them
when it compacts. A folder of that release gets its parity after the first scrub. Parity is not synced, so a loss of power can leave the newest files without it until the next scrub.

**Review.** An independent review took three real servers from 3343da7 to this release one at a time, had an old one copy from new ones, and took one back and forward again. The parity that the old release left behind was deleted at
the next start. It then flipped the same bit in every data file on all three, and all were mended. It found no path on which a mended file escapes the manifest's checksum, and the older tests are as strict as they were.
A mend failed on a server [that was short of memory](passing_error_strands_a_replica_short_of_memory.md), which is fixed. No claim on the disk counts parity: it comes out of the reserve until the next measurement.
That is 2% for large files, but doubles small ones. An import in 1,500 tiny partitions took 92 MB instead of 56, with its first earlier checkpoints. A loss of power was judged only by reading.
