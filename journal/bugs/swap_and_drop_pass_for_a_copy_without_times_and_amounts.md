# A swap and a drop passed for a copy without times and amounts

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The export was imported without its printed options.

**Cause.** The proof went by the tables' paths.

**Fix.** An import takes its options from the export. The copy gets the proof only if its contents have the export's digests. See [whole-exports.md](../whole-exports.md).

**Test.** `regressions/test_proofs.py`: `test_an_import_takes_its_options_from_the_export`.

**Cost.** An import of an export reads its input once more.
