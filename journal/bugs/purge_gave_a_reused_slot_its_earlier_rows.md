# After a purge and a restart, a new node had the sealed rows of a dropped one

**What happened.** With `--drop-idle`, a new node takes the slot of a dropped one, whose sealed rows stay in their files. A start forgets those, if their step was sealed before the new node was created.
It took that epoch from the name of the step's first file of rows. A purge writes that file again under a later name, so the rows were kept. Loading one gave the slot the dropped node's id, and the replica then reported that a row had changed in memory.
A read as of an old time could have got the dropped node's row.

**The fix.** The epoch comes from the step's bitmap, which is never written again. `a_step_that_was_purged_later_still_loses_the_rows_of_a_slots_earlier_node` covers it. A tester found it before erasing was released.
