# TLS records without data held the read threads

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** Four strangers that sent only key updates stopped a server's reads, and were never closed.

**Cause.** Our own record layer lacked rustls's limits, and strangers were served by the read threads.

**Fix.** The record layer is deleted, with AWS-LC, and rustls does all of TLS. A peer may send at most 48 KiB in a row without data. Greetings run on the door. A reader that never makes its task wait now gives up its thread every few milliseconds.

**Test.** crates/protocol/src/tls/tests.rs::a_peer_that_sends_only_key_updates_is_given_up. The old layer accepted all of the updates.
In `a_changed_repeated_or_dropped_record_ends_the_stream`, a flip in the three constant bytes of a record's header may now deliver the record unchanged, since rustls does not check them. Every other byte must still end the stream.

**Cost.** About 9% more CPU time for a batch under TLS, by [the earlier measurement](../tls.md). After 2^24 records on one connection rustls asks for a key update, at which a peer of the previous release drops the connection, and the call is retried.

**Review.** An independent review found that two tests had become weaker. `a_changed_repeated_or_dropped_record_ends_the_stream` let a record through whose type or version was changed, since rustls does not authenticate those. No false data could pass, but the test was right, so it has its old assertion again, and crates/protocol/src/tls/headers.rs checks the three bytes. The exchange through key updates had been dropped, and is back as `messages_arrive_whole_through_key_updates`.
