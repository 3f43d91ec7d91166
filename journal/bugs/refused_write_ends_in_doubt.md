# With one server paused, a write that should be refused ended in doubt

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** An edge to a node that does not exist raised `WriteInDoubt` instead of `UnknownNode`, if the client's first gateway was paused.

**Cause.** The paused server might have woken after the node was created, and committed the write. Nothing could rule that out.

**Fix.** Each call carries a random number. Before it reports a refusal that a silent server could overturn, the client has the catalog record that the call is withdrawn (crates/catalog/src/withdrawals.rs). Recording the refusal under the key alone would not do, since a writer may create the node and send the same key again. Such a later call is admitted by its own number.

**Test.** crates/cli/tests/promises/writes.rs::a_refused_write_is_refused_for_certain_although_a_gateway_is_slow_or_silent. It replaces a test that *required* one paused gateway to cause `WriteInDoubt`, and has the same pauses and limit. Also crates/catalog/tests/catalog/commits.rs::a_withdrawn_call_never_commits_and_a_later_call_with_its_key_does.

**Cost.** Format version 10: two commands, a section of the catalog's snapshot, the call `Withdraw` and the field `call`. A write whose key was withdrawn before is stored twice. With a timeout under about 2.2 s there is no time to withdraw, and the outcome is still reported as in doubt.

**Review.** An independent review checked the order of a withdrawal and a commit in one entry, and the admission of a later call, by reading, and found no fault. The replaced test has the same pauses and limit, and accepts fewer outcomes than before. Until `shoal upgrade` has been run, such a write still ends in doubt.
