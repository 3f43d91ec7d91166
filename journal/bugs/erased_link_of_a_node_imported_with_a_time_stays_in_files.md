# The erased link of a node that was imported with a time stays in the files

**Status:** fixed once no earlier epoch can be read, and shown impossible before

**Found by.** An independent review.

**How it showed.** Two such accounts were erased. The lists of a relation without times still said which had used which device. If nothing was written to that relation, they did so for good.

**Cause.** A replay as of a time before the node's creation must leave the link out without raising `Erased`, so it needs that time. Only a later merge took the handle out, and nothing asked for one.

**Fix.** A stripe is now due once no readable epoch is from before such an erasure that has been purged. Without a pin, that is after the retention time.

**What remains.** Until then two promises conflict. If a replay as of every time keeps its bytes unless it held the node, then the time from which it raises is the node's creation, however the link is stored. That time nearly always tells the node. [All other links](erased_link_of_a_relation_without_times_stays_in_files.md) lose their handle in the purge.

**Test.** `regressions/test_erasures.py`: `test_the_link_of_a_node_that_was_imported_with_a_time_goes_with_the_last_epoch_that_had_it`. `test_no_list_keeps_the_link_of_a_node_that_was_imported_with_a_time` in `test_erasures_still_open.py` is an expected failure.

**Cost.** After a purge of such nodes, the relations without times that list their type are written once more. It needs format level 3.
