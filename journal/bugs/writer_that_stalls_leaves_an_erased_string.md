# A writer that stalls and then dies leaves an erased string

**Status:** open

**Found by.** Reading.

**How it showed.** A write creates an erased node anew, and its writer is told to store the string. It does so over ten seconds later, and dies before it sends the write again. The string stays in the files, without a node.

**Cause.** The servers look for such strings once, ten seconds after they told the writer.

**Fix.** None was built. A longer wait only moves the bound. Left to try: the table's own gateway tells the graph's catalog whenever it stores an erased string.

**Test.** `test_erasures_still_open.py::test_a_string_that_a_stalled_writer_stores_is_erased_again`, which is expected to fail.

**Cost.** None.
