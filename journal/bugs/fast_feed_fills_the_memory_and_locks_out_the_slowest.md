# A fast feed filled the memory, and locked out the slowest

**Status:** fixed

**Found by.** An independent review.

**How it showed.** One feed paused, and the other wrote until a server of 800 MiB refused it for memory. The first was then refused too, so the clock never moved and nothing was freed.

**Cause.** The catalog let a sixteenth of the memory be ahead, however little was free. And a server keeps about four times that, for storing it later.

**Fix.** A server that is short reports how much may be ahead: half of what is left for writes, scaled by its share of the partitions (`replicas/room_ahead.rs`). Feeds that lead wait at the least report, in the usual way.
The slowest feed and scoring do not. A removal counts 160 bytes more than an edge, since `make pressure` showed that removals could still fill a server.
A higher fixed price was rejected, since a fuller server would still lock out the slowest, and roomy ones would lose three quarters of their lead.
Refusing at the replica was rejected too. A part does not show whether its feed is the slowest.

**Test.** `only_feeds_that_lead_wait_for_a_server_that_has_little_room` in `crates/catalog/tests/catalog/clock.rs`, and `a_server_that_is_nearly_full_has_less_go_ahead_of_the_clock_until_it_has_room_again` in the simulation.

**Cost.** A new command and a field of the roster, from format level 3 on. Once a server that holds the whole graph is about half full, feeds may lead by less.
A report is up to two seconds old, and the last write that is let through may be of any size. So one write that takes half of what is left can still fill a server.
