# A long log kept every server from starting

**Status:** fixed

**How it showed.** With 2,048 partitions and a server away for two minutes, no server that was restarted ever started again.

**Cause.** A mirror's update was limited to 5,000 writes for each graph, but not in bytes, and passed the 32 MiB of a message.

**Fix.** All graphs of a message share a budget of 4 MiB (`catalog/src/feed.rs`).

**Test.** `crates/catalog/tests/catalog/feed.rs`: `no_message_is_large_however_wide_the_writes_and_however_many_the_graphs`. Without the fix a message has over
40 MB.

**Cost.** A member measures each epoch's record before it sends it.

**Review.** Not yet reviewed.
