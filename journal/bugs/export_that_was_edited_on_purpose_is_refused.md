# An export that was edited on purpose was refused as damaged

**Status:** fixed

**Found by.** An independent review's script, which writes a table of an export again in another order.

**How it showed.** Earlier releases imported such a table if its count was right. The new checksums refused it, and refused a count that had been corrected.

**Cause.** A checksum says only that bytes differ.

**Fix.** Damage leaves a file as long as it was, or leaves the name of its writer, or breaks its footer. So a file counts as edited only if it has a sound footer that names another library, and another length than the export recorded, and its table has the recorded count. The copy gets the proof only if its contents are the same.
A digest of each table's rows was the other option. It would have taken only edits that change nothing. A tool that writes with Shoal's own Parquet library still needs `checksums` removed.

**Test.** `regressions/test_edited_exports.py`.

**Cost.** An edited file has no checksum, so later damage to it shows only in the warning that the copy differs.
