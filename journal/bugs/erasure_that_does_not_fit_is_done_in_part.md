# An erasure of over 8,000 ids that did not fit was done in part

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The first 8,000 nodes were erased, and the rest were refused for memory. The client then sent those again until its timeout, and the server traced them each time.

**Cause.** Each lot asked for its own room, and any refusal after the first lot counted as passing.

**Fix.** The client first has every lot counted, each beside the room of those before it. A refusal for memory is not sent again.

**Test.** `test_erasures.py::test_an_erasure_of_several_lots_is_refused_whole`.

**Cost.** A call with over 8,000 ids traces its edges twice.
