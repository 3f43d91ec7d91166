# A following backup slowed every write while a feed lagged

**Status:** fixed

**Found by.** An independent review.

**How it showed.** With 170,000 writes ahead of the clock and a follower, each further write took several times the server's CPU.

**Cause.** After every entry, the catalog compared its whole tables of waiting writes and of bookmarks with their copies.

**Fix.** Those tables remember which keys have been touched, and only those are compared. A change that goes around the tracking marks every key, so it cannot be missed.

**Test.** `catalog/src/backups/changes.rs`: `only_the_keys_that_were_touched_are_compared_and_no_change_is_missed`.

**Cost.** None.
