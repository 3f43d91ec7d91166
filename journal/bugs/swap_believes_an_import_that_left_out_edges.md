# A swap believed an import that left out edges

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The export was imported with a shorter window.

**Cause.** The proof went by the tables' paths.

**Fix.** The copy gets the proof only if its contents have the export's digests. See [whole-exports.md](../whole-exports.md).

**Test.** `regressions/test_proofs.py`: `test_an_option_that_changes_anything_takes_the_proof`.

**Cost.** An import of an export reads its input once more.
