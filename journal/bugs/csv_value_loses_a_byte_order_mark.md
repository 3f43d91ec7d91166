# A value of a CSV file could lose a leading byte order mark

**Status:** fixed

**Found by.** An independent review of earlier fixes.

**How it showed.** An independent review imported a file whose first row began with the string id U+FEFF `a`. It became the same node as `a`. In most other rows the two stayed apart.

**Cause.** Each chunk of a file has a decoder of its own, which drops a byte order mark at the start of its input.

**Fix.** The decoder is given a blank line before the chunk.

**Test.** `python/tests/regressions/test_ingests.py::test_a_byte_order_mark_after_the_header_is_part_of_its_value`. Without the fix the graph has a node too few.

**Cost.** None. A mark before the header is dropped as before.

**Review.** An independent review tried lines that end in CR or CRLF, a blank line or an empty field before the mark, quotes, and 10 MB in which each line but the last begins with one. Every graph had the right nodes and edges.
