# A server that caught up by copying held its replica twice

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** A server of 327 MiB that had missed one edge passed its limit of 560 MiB while it caught up.

**Cause.** The copy was admitted as if the old replica's memory were free, and then opened beside it.

**Fix.** `Copier::make_way` closes the old replica first, and asks the budget for the new one's memory. While a background job still holds the old one, the new
one is opened only if both fit. The peak is now 325 MiB.

**Test.** crates/server/tests/simulation/room.rs::a_replica_that_is_behind_is_closed_before_its_copy_is_opened. Without the fix both are open at once.

**Cost.** A replica that is too far behind, or halted, no longer answers for its old epochs while its successor is being opened.

**Review.** An independent review read the change and played the script, which copied and peaked at 325 MiB. It found no fault, and wrote no variants.
