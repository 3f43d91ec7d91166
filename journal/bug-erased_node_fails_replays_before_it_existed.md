# An erased node fails replays from before it existed

**Status:** open

**Found by.** A tester of edits.

**How it showed.** A node that was created at 50 had an edge in a relation without times, and was erased. A replay as of 10, which never held it, raised `Erased`. With `allow_erased=True` it lost other neighbors.

**Cause.** `created()` in `existing.rs` takes a blank place to have always existed, because the blank does not say when its node was created.

**Fix.** None yet.

**Test.** `known_bugs/test_edits.py`.
