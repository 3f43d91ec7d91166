# Loaders that shared a full link got no batch from 16 servers

**Status:** fixed

**Found by.** An independent review.

**How it showed.** 48 trainers got from 1 to 13% of what four did, for as long as the job lasted.

**Cause.** Each server gave at least one turn, and another twice a second while its replies waited in the network.

**Fix.** [One server gives all turns](../turns.md#one-giver), and may give as few as one. The 48 trainers then got the same 8.1 batches a second as four, and none failed.

**Test.** `net/ticket.rs::all_clients_ask_the_servers_in_one_order`, and the unit tests of `server/src/reads/turns.rs`.

**Cost.** See the design.
