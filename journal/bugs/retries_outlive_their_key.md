# A committed write was refused until its key expired

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** A write was committed and its reply lost. With a nearly full disk, each retry got "nothing was written" for 70 minutes, and the write was then applied a second time.

**Cause.** The gateway stored the parts before anything looked at the key. It asked about the key only after a few kinds of refusal.

**Fix.** One rule replaces those cases (crates/server/src/gateway/repeats.rs). The gateway asks the catalog about the key of any write that fails, or that has taken a second or half of its time.

A server that is overloaded, full or too small turns a write away before it has read it. It then reads only the key. If that is known, the answer is `WriteInDoubt`, since the contents cannot be compared, and the catalog keeps the key for another hour (`Command::Prolong`).

**Test.** python/tests/regressions/test_outcomes.py::test_a_committed_write_is_acknowledged_again_while_it_could_not_be_stored. Without the fix the repeat raised `Unavailable`. Also test_budget.py::test_a_committed_write_that_servers_have_no_room_to_read_is_not_said_to_be_unwritten, and crates/catalog/tests/catalog/graphs.rs::a_key_lives_for_as_long_as_it_is_prolonged_and_a_snapshot_carries_that.

**Cost.** One more small command in the catalog's log for each write that is slow or fails. A write that is turned away waits for one too, for a second at most, and a gateway has 32 of those at a time. Keys are prolonged from format version 10 on, and at most 16,384 of a graph at once.

**Review.** An independent review broke the first fix. A committed write of 8 MiB was told "nothing was written" for as long as memory stayed full, and after 80 minutes it was applied again, because a server refuses a body before it reads the key. The review added the second half of the fix, which nobody else has tried to break.
