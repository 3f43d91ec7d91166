# An ingest doubled a file that was corrected while a run found it away

**Status:** fixed

**Found by.** A tester.

**How it showed.** A finished file was taken out of its folder, a run passed, and the file came back with one row or one column corrected. All its edges were written again.

**Cause.** Once a run had seen a name free, any other records under that name counted as new. Only unchanged edges with ids or times were looked up.

**Fix.** The saved order has two tallies of each recent file: 16 values with their counts, for its edges' ids and times and for their ends (`ingest/tally.rs`). A file is refused if it has four fifths of either tally of the last file with its name.
Equal ends do not count if the edges are later or have new ids. Digests of whole columns were rejected, since one removed row changes them all. [One case](ingest_doubles_what_nothing_shows_to_be_old.md) is left.

**What failed.** At first one late edge was enough to compare the ends, which refused a file of the same subscribers with a straggler. It now takes a quarter of the file's edges.

**Test.** `regressions/test_changing_folders.py`: `test_a_file_that_is_corrected_while_it_is_away_is_refused` and `test_the_same_payers_may_pay_again_under_a_free_name`.

**Cost.** Up to 200 bytes in the catalog for each of the last 255 files at most, and two more hashes of each record.
