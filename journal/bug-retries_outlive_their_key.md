# A committed write was refused until its key expired

**Status:** fixed

**How it showed.** A write was committed and its reply lost. With a nearly full disk, each retry got "nothing was written" for 70 minutes, and the write was then applied a second time.

**Cause.** The gateway stored the parts before anything looked at the key. It asked about the key only after a few kinds of refusal.

**Fix.** One rule replaces those cases (crates/server/src/gateway/repeats.rs). The gateway asks the catalog about the key of any write that fails, or that has taken a second or half of its time. A write that a server turns away as overloaded is not looked up, and is sent to another.

**Test.** python/tests/regressions/test_outcomes.py::test_a_committed_write_is_acknowledged_again_while_it_could_not_be_stored. Without the fix the repeat raised `Unavailable`.

**Cost.** One more small command in the catalog's log for each write that is slow or fails.

**Review.** Not yet reviewed.
