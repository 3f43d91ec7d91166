# A writer of frames failed for good once its group had another width

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** After a group was replaced by a wider one, right frames were refused until the connection made a read.

**Cause.** The writer renewed its schema only on one wording of a refusal.

**Fix.** After any `InvalidArgument` for a write with rows, it asks whether their groups are still there, and encodes them again if not.

**Test.** `regressions/test_written_tables.py`: `test_a_writer_of_frames_follows_its_group_to_another_width`.

**Cost.** One more call after such a refusal.
