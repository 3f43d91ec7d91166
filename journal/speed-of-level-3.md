# The speed of level 3

**The aim.** U8 on 16 cores at 1.4 times e7b97da6's rate, which is within twice its roofline. On 64 machines, 1.25 times the batches, and 85% of that rate with a barrier and `balance=True`.

**The result.** **On one machine no gain can be shown, so that target is missed.** [On 64 machines](tail.md#on-64-machines) both targets were reached, the first only just. But those batches have not been checked, and more of them failed at a cold start.

## On one machine

These are three alternating rounds of `benchmarks/one-machine/case.sh CASE 48817` for 20 s, on 16 cores of an idle Zen 3. A random 12 batches of each run were checked, and none was wrong. No read failed.

| case | build | batches/s | CPU ms a batch | slowest 1%, ms | MB | a write's median, ms |
| --- | --- | --- | --- | --- | --- | --- |
| U8 | e7b97da6 | 22.9, 20.4, 23.5 | 694, 781, 678 | 1023, 1182, 1001 | 226 | 57, 59, 56 |
| U8 | a73e5e3e | 21.9, 24.1, 20.6 | 726, 661, 767 | 1035, 948, 1127 | 218 | 59, 56, 61 |
| with feeds | e7b97da6 | 19.7, 20.9, 22.3 | 805, 756, 711 | 1524, 1229, 1157 | 226 | 45, 45, 44 |
| with feeds | a73e5e3e | 23.0, 20.6, 19.4 | 689, 768, 810 | 1073, 1318, 1400 | 218 | 40, 41, 43 |

The ratios of the medians are 0.95 and 0.98, and each lies within the older build's range. Feeds keep 0.94 of the rate, against a target of 0.9, but single rounds gave 0.85 to 1.05.

**The parts do not add up to what was measured.** By their own profiles, on a crowded Zen 4 and with smaller graphs, the changes save 50 to 70 ms of a batch's 700. These runs vary by that much, so they can neither show such a gain nor rule it out.
They do rule out the target. The prefetches were tuned on the other processor, and Zen 3 lacks the instructions with which exponents are coded over the loopback.

| change | asked of it, ms | what it gave by itself | what stands in the way |
| --- | --- | --- | --- |
| [The servers' lists and rows](runs-and-rows.md) | 90 | 41 in servers, 57 in a replay | Waits for memory in loops that do nothing else. One line for a node's lists and rows was not built. |
| [The trainer's passes](trainer-passes.md) | 60 | 7 to 8 | They took only 50 in all. Another order of a request costs the trainer what it saves the servers. |
| [Coded exponents](coded-exponents.md) and [the cache](room-for-past-rows.md) | 40 | 0 to 15, and a fifth of the bytes | Coding costs what the loopback saves. Without AVX-512 it costs 39 ms more than it saves there, and a fast real link would pay that too. |
| [Writes](cheap-epochs.md) | | A tenth of their CPU | An epoch's cost is spread over calls and wake-ups. |

## Checks

- A tester compared the bytes of pinned reads with those of earlier builds, on 34 seeds at a73e5e3e, under TLS, paging, erasures, faults and rolling upgrades. None differed, and no write was lost on 6 or 36 servers.
  Before that, three seeds had differed, in weighted replays with `allow_erased`, which may, and in a loader's count `erased`. **That count is higher than with e7b97da6's client, and nobody has traced why.** The checker then ignored both.
- Two changes broke a promise, and were taken back: Raft's spared heartbeats, and a feed's wait of over 60 ms. The figures above and those of 64 machines still have the latter.
- Testers found eight bugs in the fixes of swaps, erasures and ranks that came with this work. One lost data: an old connection erased in a graph that was no copy. All were mended, and only their author has tried the repairs.
- [The changed tests were reviewed](tests-of-speed.md). Both weaker ones were then mended, which nobody has reviewed.
- Not run: the review's scripts of earlier bugs, but for four of overload; H; `make faults`; the fuzzers; a GPU, since none could be had.

## Runs of CI that failed

| commit | failure | cause |
| --- | --- | --- |
| b692cd44 | A test of ranks | One rank left its group while the other was still connecting. The tests' ranks now wait for each other. |
| 995d306a | An open bug's script reached no verdict | [Both of its writes fitted](bugs/large_write_is_refused_late.md). |
| 057d789c | An error named the wrong cause | [A bug of the client](bugs/read_that_wakes_late_does_not_blame_the_lost_majority.md). |
