# A graph's first string ids left a gap in its backup

**Status:** fixed

**Found by.** An independent review.

**How it showed.** After the first type with string ids was added, nothing later could be restored until a whole new base was complete.

**Cause.** A base lists its graphs, and the hidden table of strings is one more.

**Fix.** The follower copies only that table, and stores a second base that has it together with the files of the old one. The log goes on without a gap.

**Test.** `regressions/test_backup_status.py`: `test_a_chain_gains_its_table_of_strings`.

**Cost.** Earlier releases cannot restore from that base.
