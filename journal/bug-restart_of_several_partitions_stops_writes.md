# A nearly full server with several partitions can refuse writes after a restart

**Status:** open

**Found by.** A tester of the latest fixes.

**How it showed.** One server held four partitions, with twelve million nodes of two versions and 200,000 of 64. It took writes with 100 MiB to spare, and refused them
after a restart under the same limit of about 2,450 MiB. Nothing is lost, and with 100 MiB more it takes them.

**Cause.** It is not known for certain. The server holds about 250 MiB more after the restart, and did in about half of the restarts even before [the fix for lowered
limits](bug-restart_doubles_row_versions_past_a_lowered_limit.md). That fix made it happen every time, probably since it goes by estimates that are too high, and then
leaves nearly full histories without room to grow.

**Fix.** Two changes were made, and neither ended it: a replica waits for the others' sizes, and less memory is set aside. The fix for lowered limits stays, because that
bug gets a server killed.

**Test.** `python/tests/known_bugs/4-memory-and-disk/restart_of_several_partitions_stops_writes.py`, which is expected to fail.

**Cost.** Under a tight limit, one file that hangs can delay the start of the other replicas by 20 seconds.

**Review.** A tester ran both programs on the same folders after the first change. Writes were refused after four of four restarts, and after one of four without the fix for lowered limits.
