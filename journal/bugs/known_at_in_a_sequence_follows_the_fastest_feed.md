# In a sequence, an edge's `known_at` can follow the fastest feed

**Status:** fixed

**Found by.** A tester.

**How it showed.** A sequence had a login that was known at 50, and another edge with neither a time nor a `known_at`. The login got another feed's time of 100. No read sees an edge too early.

**Cause.** `Part::edges_follow_latest` is one flag for the whole write.

**Fix.** From format 14 on, a part says which dates the writer gave (`ListsPart::given_dates`), and the flag concerns only the others.

**Test.** `regressions/test_dating.py`: `test_a_known_at_holds_in_a_sequence_beside_edges_without_one`.

**Cost.** Eight more bytes for each such entry of a part, which writes had reserved already.
