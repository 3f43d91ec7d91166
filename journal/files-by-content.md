# An ingest knows its files by their contents

**The problem.** A file was known by its path, its time of modification and one digest. An independent review showed five wrong guesses: two lost or doubled edges, and three refused a healthy feed for good.
There are three questions, and each now has its own answer.

## Are the written records still the ones that were written?

The digest is a chain, so it cannot be checked once a finished file of the group is deleted.

| option | why, or why not |
| --- | --- |
| Save the chain at each file's start. | Sorted files are interleaved. |
| Save each file's written part when a run stops at a bad record. | A killed run saves nothing. |
| **Keep a sum of hashes in the progress.** | A deleted file's sum can be taken out, and it commits with each write. It is left out at a group's end, so a finished run leaves the bookmark of earlier releases. |

A file is also always cut at a record that cannot be read, so its correction is only growth.

## Is this file the one that had its name?

Yes, if it begins with the same records. If it does not, and a run has seen the name free, it is new. If no run has, it is either new or a correction, and nothing can prove which.
So the run is refused. A guess from the inode and some samples was tried first, and [doubled a corrected file](bugs/ingest_writes_a_file_again_that_was_corrected_by_rename.md).
Later times or other ids are no proof either, since a correction may shift every time or renumber every edge.

## Does a new file hold old edges?

Remembering every edge would take more than the catalog has, and equal edges are legal. So `repeats.rs` asks for more proof the less an edge says, from four samples and a sum for each of the last 256 to 511 files.
That finds an old file within a new one. It cannot find a part of one, or a forgotten one, so `lookup.rs` also asks the graph for the new file's own edges.
A feed with times whose new edges are all later than its old ones makes no such read. What is left is in [its own entry](bugs/ingest_doubles_what_nothing_shows_to_be_old.md).

## What failed

The order is a chain of pages, so a change to an early file rewrites all later ones. The marks of deleted files were therefore put at the end from the start, but the sums were not. Dropping them rewrote two groups at each run,
and the test with 5,500 files took 245 s on a busy machine. They are at the end too now. An existing test also showed that three files of one record no longer fitted a page, so a sum is not saved if the samples give it.

Seeds 875 and 1565 of the new test were refused for good. Each took the bad last record out of a file, and deleted the file before any run had seen that. The cluster then knows only that a file with an unwritten record is gone,
which it must refuse. The test had counted such a file as finished, and no longer does.

Earlier releases went on after a rename if the whole input still matched from its first record. That was dropped: the first records can match while a copy of them follows.

## Cost

About 80 bytes in the catalog for each of the last 511 files at most, one more reading of new files, and one more hash of each record. A run that finds only deletions writes a few bookmarks. No speed was measured.

**Tests.** `python/tests/regressions/test_changing_folders.py`, which plays more seeds with `SHOAL_SEEDS=0..2000`.
