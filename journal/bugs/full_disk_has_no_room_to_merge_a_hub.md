# Writes could leave a disk no room to merge a hub

**Status:** fixed

**Found by.** It was left over from [the same bug in memory](merging_a_hub_kills_every_replica.md).

**How it showed.** Writes filled a disk of 600 MiB until 125 were free. Its hub's list took 208, so it could never be merged again.

**Cause.** The disk's reserve did not grow with the largest stripe.

**Fix.** What that stripe needs beyond three quarters of the reserve is kept from writes, as it is in memory (`replicas/space.rs`). Committed parts and repairs may still use it. A disk that is too full already needs room from its operator.

**Test.** `test_merging_hubs.py::test_writes_leave_the_disk_room_for_the_second_copy`.

**Cost.** Such a disk is full earlier. During the merge its copy counts twice, so writes near the limit wait for it.
