# Some exports of formats 11 and 12 import as another graph

**Status:** open

**Found by.** The tests of old exports.

**How it showed.** Of seven recorded exports with times, five of format 11 and four of format 12 give other answers than their originals. All of formats 13 and 14 are whole.

**Cause.** Those releases did not write all that a graph knows. The five of format 11 are the ones with feeds, and that format marks nothing as ahead of the clock. The four of format 12 have a row step of 1, where the same stories have had another, and no export before format 13 has the former steps. That was inferred from their descriptions, and the answers were not compared one by one.

**Fix.** None can bring back what the files lack, and nothing in them tells a whole one from another. Refusing them all would refuse whole ones too, which may be the only copy. They get no proof, so no swap or drop relies on them, and the import says what they may lack. A data folder of those formats opens whole, and can be exported again.

**Test.** `test_old_stories.py`: `test_the_exports_of_a_release_are_imported` holds them to the answers that the last release got from them.

**Cost.** None.
