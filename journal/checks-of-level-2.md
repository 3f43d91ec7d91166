# Checks of the release with added types

**The question.** Do the promises still hold after added types, finished erasures, ordered commits and real-time scoring? Unless a line says otherwise, the build is 6e676b69, on a machine of 32 cores with a load of 100 to 290.

| check | result |
| --- | --- |
| CI at c91f1c81, from a clean clone, on 26 crowded cores | Passed in 2,105 s. |
| CI at 6e676b69, on 24 | Failed: `test_a_restart_of_several_partitions_takes_no_room_from_writes` was refused a write for memory. Six runs of it with the same build then passed. The cause is not known. All else passed. |
| The audit, seed 1, on 8 cores where it wants 16 | No wrong answer in 246,359, through 430 faults. **105 limits on time were missed.** The scenario `disks` did not finish, because the audit's own walk of a folder failed. |
| `make faults`, on three cores for each cluster, beside the audit | Stopped after 28 of its 50 plain seeds and 7 of its 12 timed ones. The timed ones passed. **6 plain ones failed,** among them 2, 4, 7, 8, 13 and 19. Those six broke limits on time, with stalls of 3 to 4 s, and had no wrong answer. Seeds 2 and 4 stalled at the same moment, which points to the shared disk or cores. That is not proved. |
| The recorder, which now models removals, weights, erasing, pairs, gRPC and added types | `edits_idle` passed. `added` failed: its 22,646 answers were right, but the cluster was twice unhealthy after a minute, one `lag` looked false, and a partition logged differing files after a power loss. Four runs on earlier builds failed on time. |
| The independent review's scripts, at e027503d | 335 of 353 say ok. Nine meet changed rules, five judged nothing, and four failed under load. Of those, `many_partitions…` and `read_that_waits…` said BUG, and the second was ok on a later build. |
| `check --erasures --time --servers 5 --seed 4` | Failed on deadlines and health, with no wrong answer. |
| The model of edits, 314 seeds of 2,000 | 296 agreed. Two found a bug in exports that is now fixed, one matched bytes of parity, and fifteen timed out. Three of those were purges that had not ended 100 s after a backup was killed. |

A tester who wrote none of the code found three bugs, which are fixed and were tried again: counts of erased nodes that go idle, gRPC's refusal of a new group, and jobs of the release before that died when a type was added.

## Why CI takes over twenty minutes

The pool's 3,210 tests take 9,900 s of CPU, which is five minutes of 32 cores, but mostly wait. So the pool's length is their wall time over the number of workers. More workers made two tests fail in each run ([ci.md](ci.md)), and we kept the number.
We recorded the long tests again, so that they start first, and moved the wheel's test beside the last stage. Neither was timed by itself.
