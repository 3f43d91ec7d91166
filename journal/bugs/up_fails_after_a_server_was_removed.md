# `shoal up` failed once a server had been removed

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** After `shoal server remove` and `shoal down`, every `shoal up` failed and left nothing running.

**Cause.** The removed server refuses to start. `up` took that for a failure, and killed the others.

**Fix.** `up` knows that refusal by the last line of the server's log, says that the server was removed, and waits for the others. It still tries the server
each time, so `shoal server add` brings it back.

**Test.** crates/cli/tests/up.rs::up_brings_back_a_cluster_from_which_a_server_was_removed. Without the fix `up` fails.

**Cost.** None.

**Review.** An independent review removed two of five servers, the first among them, and deleted one's folder. `shoal up` passed over both, from a stopped cluster and from a running one.
