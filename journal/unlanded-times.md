# The fixes for times are written, and have not landed

Commit 430b7452 has fixes for the 23 bugs of times that an independent review found, and for four later
finds. It is an ancestor of this commit, but none of its changes are in the tree.

It came too late for a full CI run, and nobody has tried to break it. Applied to this tree, it does not compile:

- `Clock::latest_given` is defined twice.
- An export must carry the rows that wait for the clock, and `known_at` of an edge that has no time.

Start from `git cherry-pick 430b7452`. Its bugs still need their files in this journal.

## Two tests lost their premise

An import now seals short steps in spans, so the history of `test_row_versions.py` came to fit in memory, and two
tests that expect a refusal failed. Their versions now lie ahead of the clock, where nothing is sealed. Their
limits and assertions are unchanged.
