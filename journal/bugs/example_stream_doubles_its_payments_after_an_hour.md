# The example stream doubled its payments after an hour

**Status:** fixed

**Found by.** An independent review, and then a tester.

**How it showed.** Started again after 70 minutes, it wrote everything a second time.

**Cause.** It relied on keys alone.

**Fix.** It goes on from a bookmark.

**Test.** `test_examples.py`: `test_the_stream_goes_on_from_its_bookmark_when_its_keys_are_forgotten`.

**Cost.** None.
