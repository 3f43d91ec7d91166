# Servers of 96 MiB make writes wait while one is away

**Status:** open, though rarer

**Found by.** The audit's scenario `lists`, against promise F2.

**How it showed.** With one server paused, writes waited up to 4.9 s, or were refused as overloaded. The limit is 3 s.

**Cause.** The busiest server was full by its own rules, which shows only when its vote is needed. It had 42 MiB to spare, and a reserve of 42. Three things made it so.

- 32 MiB of the reserve were for requests, whatever the server's size.
- Small requests come out of the reserve, but were also counted against the room for storing a write.
- Under 16 MiB of lists there is no reserve, so the server never counted as short, and never saved or compacted early.

We first blamed the allocator. Two arenas, or small thread caches, saved 2 to 4 MiB of that server's 37, and writes waited as before.

**Fix.** Requests get an eighth of a small server, they are counted once, and under 48 MiB of free memory is short.

| `tools/audit/run.py --only lists` | the machine's load | writes that waited over 3 s |
| --- | --- | --- |
| seed 9801, three faults, before | 293 | 5 |
| with the first two changes | 104 | 2 |
| with all three | 55 | 0 |
| seed 9902, all its faults, with all three | 175 | 2, of 3.7 and 4.0 s, while a damaged replica was repaired |

The load fell from run to run, so the table overstates the gain. Requests were given at least 16 MiB afterwards, while the lists are small, and these runs were not repeated.

**Test.** `a_small_server_has_room_for_writes_and_saves_early_on_both_sides_of_the_grant`, and the audit.
