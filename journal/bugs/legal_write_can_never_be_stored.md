# A legal write could never be stored, and was told to try again

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** 32 MiB of edges between new nodes became parts of over 256 MiB, which is more than a message between servers could hold.

**Cause.** The limit on those messages was four times a write's, and parts can be over ten times.

**Fix.** The limit is sixteen times. That is safe now that a message is charged before it is read. The write commits on servers that have room. See [the budget](../budget.md).

**Test.** `crates/server/src/replicas/line.rs::a_line_carries_parts_that_are_many_times_as_large_as_their_write`. With the old limit the line breaks.

**Cost.** None. A server of an earlier release still refuses such a message.

**Review.** An independent review could not commit 2.7 million edges between new nodes on a very busy machine, with either release: placing and splitting them took most of the 30 seconds that a server gives a write. No message was too large. On a slow server such a write must still be split.

**Since then** the 30 seconds of a write of over 256 KiB begin only when its parts are first stored. Looking it up, placing it and splitting it may take as long as its caller allows, up to ten minutes.
The test is `a_large_write_may_take_as_long_to_prepare_as_its_caller_allows` in the server's simulation. Two limits stay. Storing and committing must take under 30 s, since a write in doubt must be settled within a minute.
And a write whose look-up is over 40 s old starts again if others have created nodes since.
On a real server that ran for a twentieth of the time, 250,000 and 450,000 edges between new nodes committed in 55 and 95 s. Before, both failed with a timeout of 240 s. A million did not fit in that timeout either way.
