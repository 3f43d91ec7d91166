# graph.proto sent callers to `Features` for an id that it lacks

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The comment on `EraseRequest.ids` said that a string's integer is in the replies of `Sample` and `Features`.

**Cause.** Only `Sample` has it.

**Fix.** The comment names the field of `Sample`'s reply.

**Test.** None, since it is a comment. `test_scoring.py` compares that field with Python's.

**Cost.** None.
