# One server's repair stopped writes on disks that were two thirds full

**Status:** fixed

**Found by.** An independent audit of the promises.

**How it showed.** In an independent audit, one of three servers was away for 50 s, and a server was then repaired from its peers. Those lost over 100 MiB of their 520 for up to half a minute, and writes were refused
with "the disk is nearly full". The same load with no fault had no write refused. 3343da7 does the same. Nothing was lost, but [faults.md](../../docs/faults.md) says that clients see nothing.

**Cause.** A peer kept the files that it had lent for 30 s after the last piece was fetched, although the copy took two. What compaction replaced meanwhile brought the disk near its reserve. That began the thorough
compaction, which rewrites every stripe and most files of rows. It could delete none of the old ones, so it took as much room again. In a trace, a peer had 124 MiB free before it, 88 after it, and 167 once the loan ended.

**Fix.** A server that has finished a repair tells its peers (`EndLoans`), and their loans run out in three seconds unless somebody is still reading. And while the disk is short, the thorough compaction waits for the loan that is running.
It waits for that one alone, so a peer whose copies keep failing cannot keep a disk full. Only files that the lender's own checkpoint no longer needs are deleted, as before.

**Test.** In `crates/server/tests/simulation/space.rs`, `files_that_were_lent_can_be_deleted_soon_after_the_copy_has_finished` found the files still there, and
`a_full_disk_is_not_filled_further_by_rewriting_files_that_are_lent` found them rewritten. A third test there has the peer that keeps failing.

**Cost.** One new question between servers, a hint that an earlier release answers with an error. If two servers copy one partition at once, and the second spends over three seconds checking a file just as the first ends,
the second must ask again, and keeps what it has of the files that are still the same. For as long as a copy really lasts, its peers still keep what ordinary compaction replaces.

**Review.** An independent review read the change and ran its tests, but no real servers. A loan that ends frees only what the lender's own checkpoint has replaced, so no only copy is lost, and every piece
that another server fetches extends the loan again. It found nothing beyond the cost above.
