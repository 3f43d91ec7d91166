# The repeat of a committed write was refused once one of its strings was erased

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A writer that had missed its acknowledgement sent the write again, and got `UnknownNode` for good. That invites a duplicate under a new key.

**Cause.** Strings were looked up in front of the write, once in Python and once in gRPC, before anything had looked at the key.

**Fix.** Python and gRPC now share one path, `write_with_strings` in the client. If a string is unknown, it sends the write with the id that the string would have, marked as only a repeat. It is refused only once the catalog has said that it is none.

**Test.** `test_strings.py::test_a_repeat_is_acknowledged_after_one_of_its_strings_was_erased`.

**Cost.** One more call before a write with a key is refused. Python needs format level 3 for it. A string that had lost its first hash to another, and was then erased, still makes a repeat fail, as having other contents.
