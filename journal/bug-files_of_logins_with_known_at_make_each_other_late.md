# An ingest's files of edges without times make each other late

**Status:** open

**Found by.** A tester.

**How it showed.** Two files of a relation without times were each in order of `known_at`. The second one's edges got the last time of the first. No read sees an edge too early.

**Cause.** The ingest sorts only relations with times.

**What is left.** It must sort such a relation by `known_at`. That has not been tried.

**Test.** `python/tests/known_bugs/3-times-and-feeds`, as an expected failure.
