# A job's first batches all got turns, and failed

**Status:** fixed

**Found by.** An independent review.

**How it showed.** 48 trainers started on servers with many cores and narrow links. Dozens of batches failed in the first 30 s.

**Cause.** Each server began with a turn for each core, and a late batch took away half of one.

**Fix.** [One server gives all turns](../turns.md#one-giver). It begins with one for every four servers, doubles that in the time of a batch while batches have room to spare, and takes one away for each that is late.

**Test.** The unit tests of `server/src/reads/turns.rs`.

**Cost.** A job reaches its full rate only after some batches' time: five doublings for 400 batches on 64 servers.
