# A committed write with strings was not acknowledged again while a partition was down

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The repeat got `Unavailable` for as long as the table of strings had no majority, and its key could expire meanwhile.

**Cause.** The strings were looked up before the key.

**Fix.** Python and gRPC now share one path, `write_with_strings` in the client. If the look-up takes a second, it asks for the key with each string's first hash, and only then looks again. Asking first was not chosen, since every write would pay a round of the catalog.

**Test.** `test_strings.py::test_a_repeat_is_acknowledged_while_its_strings_cannot_be_looked_up`.

**Cost.** A write with a key whose look-up takes over a second begins that again, and is sent twice.
