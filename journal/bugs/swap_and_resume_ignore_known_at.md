# A swap and a resumed ingest ignored `known_at`

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A copy whose chargebacks had other times got the proof, and a new day's chargeback was skipped as written already.

**Cause.** An ingest's digest left out `known_at`.

**Fix.** `Digests::whole` names every field of the record from which the write is made, so a new field does not compile until it has a place there. The bookmark has a new version, which says from which record on it is so. An earlier one resumes, but in a graph with times it proves nothing that was written under it since the export. The catalog cannot tell whether `known_at` mattered to such records.

**Test.** `regressions/test_removals_in_copies.py`: `test_a_swap_and_a_resumed_ingest_compare_known_at`, `test_a_bookmark_from_before_the_upgrade_resumes_and_proves_no_known_at`.

**Cost.** It needs format level 3. An earlier release's ingest cannot go on from the new bookmark, and a renewal that spans `shoal upgrade` needs a new export.
