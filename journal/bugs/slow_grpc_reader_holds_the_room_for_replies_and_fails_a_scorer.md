# A slow reader of large replies failed a scorer's calls

**Status:** fixed

**Found by.** A tester, before [the room for replies](grpc_replies_are_cut_off_far_below_their_share_of_memory.md) was released.

**How it showed.** A job fetched 20 MB at a time over a link of 20 Mbit/s, from a server of 2 GiB. A scorer of high priority, whose replies had 1 MB, then failed with "too many large replies".

**Cause.** All replies waited in one line, behind a call that needed the whole room.

**Fix.** Replies of high priority have a share of their own, and so do those of up to 4 MiB.

**Test.** `rooms/replies.rs::a_large_reply_waits_for_a_slow_reader_and_closes_only_one_that_has_stopped`.

**Cost.** Three quarters more memory for replies. Large replies of one priority still wait for that priority's slow readers.
