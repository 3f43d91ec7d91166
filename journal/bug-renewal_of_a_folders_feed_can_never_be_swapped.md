# A copy that reads two runs' files in one run is never proved

**Status:** open

**Found by.** A tester.

**How it showed.** The swap needed `--force`, though the copy had every record.

**Cause.** The digest is a chain over the records in order, and a folder's order depends on how its files fell into runs.

**Fix.** None yet. The copy's ingest could follow the order that its parent has saved.

**Test.** Its script in `python/tests/known_bugs`, as an expected failure.
