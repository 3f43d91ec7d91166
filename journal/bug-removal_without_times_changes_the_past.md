# Removing an edge without a time changes reads as of earlier times

**Status:** open

**Found by.** A tester of edits.

**How it showed.** In a graph with times, one relation had none. An edge of it was removed when the clock was 100, and a read of the newest epoch as of 10 then lacked it. Earlier epochs keep it.

**Cause.** `removed()` in `hiding.rs` gives such a hole the least time, since the relation's lists are not read by time.

**Fix.** None yet. The hole needs the clock, and draws from such lists need the seed's time.

**Test.** `known_bugs/test_edits.py`.
