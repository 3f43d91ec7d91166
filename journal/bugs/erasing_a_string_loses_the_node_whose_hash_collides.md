# Erasing a string lost the node whose string had the same hash

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The other string was unknown afterwards, a write made a second node for it, and every export failed.

**Cause.** A search stopped at the first free hash, and the erasure had freed one. The export needed the string of each earlier hash.

**Fix.** In a table that has had an erasure, a search looks at two more hashes after a free one. An export names the erased holder by its integer, and its copy keeps that integer free and searches in the same way. A tombstone was not chosen, since tables that have erased already have none.

**Test.** `test_strings.py::test_a_string_keeps_its_node_when_the_holder_of_its_hash_is_erased`.

**Cost.** In such a table, looking up an unknown string takes one more round.
