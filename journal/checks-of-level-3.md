# The checks of level 3

This release fixes bugs that an independent review found at e7b97da6, in backups, removals, renewals, overload, memory, erasing and loaders. [The list of bugs](bugs/README.md) has each one.
This entry says what was checked, what failed, and what is left. The machine had 32 cores and a load of 100 to 370, and its hypervisor took 5 to 35% of them, and up to 78% of some. So no limit on time was judged.

## Decisions

- **Level 3** holds every change of format, each with a block of tags. Nothing is converted, and all of it begins with `shoal upgrade`.
- **239b0ff6 still works beside this release.** [The rule](last-release-only.md) is that only the last one does, but deleting its paths would have touched the files of every fix. CI now upgrades both 239b0ff6 and e7b97da6 in place, the latter with removals, weights, erasures and added types.
- **A finite value is clamped in 16 bits.** So a pinned replay that held an overflowing value has other bytes than before. Raising was the other choice, and would have stopped a scorer for one outlier.
- **A write within which a node goes idle was refused, and that was taken back.** A tester's steady stream had 10 of 50 writes refused. [The bug](bugs/cut_into_writes_decides_whether_a_row_is_dropped.md) is open again.
- **The audit of allocations is not released.** Commit 4538ded4 has it, with the backstop in service, a limit for workers and uneven shapes for `make pressure`. One of its five tests fails on [a real bug](bugs/some_work_takes_more_memory_than_it_reserves.md), and it showed 8 of 11 reservations that were removed.

## Testers

| what they tried | time | finds |
| --- | --- | --- |
| e7b97da6, by record | 45 min | None. Nine records had 71 faults, 38,584 writes and 124,517 recomputed answers, with no lost write or wrong batch. Only two passed: the rest missed limits on time, or showed a known wrong count. Of 350 promises, 192 were kept, 89 broken by known bugs, 5 missed only time, and 64 were not checked. |
| e7b97da6's clients and input | 30 min | 7, all fixed |
| e7b97da6's tools for operators | 45 min | 8, all fixed |
| the fixes of backups, removals and input | 20 min | 7, of which 5 were new. One is open. |
| the fixes of erasing and overload | 28 min | 6, of which 5 were new. All are fixed. |
| the fixes of loaders, strings and swaps | 9 min | 4, of which 3 were new. One is open. |

Nobody else has tried the fixes of memory, the restore from disks, or the repairs of what the last three testers found.
[A review of the changed tests](tests-of-level-3.md) found six that were weaker. Four went back to their old text with the refusal above, the model of time plays its old seeds as before, and the frozen trainers were rewritten. Nobody has reviewed those two repairs, or the tests that changed after them.

The review's recorder and its check of erasures model the old rules, and now complain wrongly. The recorder needs two changes: a row without a time counts as given the time from which it holds, and an erasure leaves out the nodes in `spared`.
The check of erasures lacks the rule that a removal takes an idle feed's late edges.

## What the fixes cost

Nothing that three alternating runs can show. Each was `benchmarks/one-machine/case.sh U8 7301` for 20 s on an idle machine, with 12 batches checked and none wrong. H and a lone score were not measured.

| commit | batches/s | ms of CPU for a batch | slowest 1%, ms |
| --- | --- | --- | --- |
| e7b97da6 | 23.2, 19.8, 22.6 | 658, 771, 673 | 1046, 1227, 987 |
| 21f11794, before the last repairs | 22.4, 24.0, 20.9 | 684, 638, 729 | 1023, 1006, 1121 |

## What is not shown

| part | run | not run |
| --- | --- | --- |
| backups | 13 seeds of restores with a move, a restore from disks and a second backup. One seed of `shoal check --backup-to` on SeaweedFS, with 37 faults and 20 s of slack. One of `--restored`, with three faults. | 200 seeds; `loss.py`; the changed alerts, for lack of promtool; a restore's keys against the members' memory |
| removals and renewals | 39 seeds of renewals, of which one had a write in doubt | 500 of those, and 2,000 of the model of time. Late or undated edges with ids are still looked up only by a sample, and deletions are forgotten after 2,048. |
| overload | The review's scripts, most only before the last changes. After a burst, 32 servers took 7 to 10 s to recover, and not 5. Leaders still stepped down on starved cores. | 64 servers; 80% of capacity under overload; the cost to a lone score; shares for slow partitions |
| memory | Each of the review's scripts, once | `shoal check --long-history`; `make pressure`; saves by range on all seeds; the cost to H; a temporary file that cannot be read |
| erasing | 24 of the review's 27 scripts. 16 seeds of hubs under faults. 13 of the review's seeds, of which two differed, one surely by the stale rule. | H; the trainers' rate; erasures in the oracle's graph |
| loaders | About 510 seeded runs, and one case on three ranks | torchrun; the manual's programs under all faults; the open bugs that cost only time; images of disks and folders without an origin; systemd and Kubernetes |

`make faults`, `make audit`, `make planted` and `make fuzz` were not run, nor were the scripts of earlier bugs. No GPU could be had.

## Runs that failed

- The first full CI, at 2ede9d84, failed on a lint. Its tests were then started by hand, at a load of 250, and stopped at 6%. The simulation's model lacked the new rule for `--max-late`.
  `test_the_rules_of_many_relations_can_be_changed_often_and_exported` and `test_thousands_of_deleted_files_do_not_fill_the_catalog` timed out, and were not traced. The former did so three times in all.
- The second, at 5bcac936, was run by hand too. Tests failed on the refusal that was then taken back, on windows without a unit, on a test that needs a debug build, on a mistake in a new test, and on a new route that had no entry in the table of rights.
  A deadline's test slowed a Python function that writes no longer call. A test with a paused server replaced its case for writes.
  `test_putting_a_large_batch_together_does_not_outlast_the_deadline` took 0.6 s where 0.4 are allowed, beside all other tests, where CI gives it cores of its own. It passed when it was run again with less beside it.
- The third, from a clean clone of d4f2a901, passed its lints and 3,528 tests, and failed one: the tests' list of frames lacked `KeepTurn`. That was added afterwards.

## Leads

- With a backup following and faults, nine servers of e7b97da6 stayed unhealthy for over 60 s with a purge undone, in two runs of two. With the fixes, one purge took over 90 s, and one partition's files differed four times.
- After one server was killed, 28 of 856 reads of 64 threads were refused as overloaded, where e7b97da6 refused none. That was one noisy run.
- The horizon of an added relation differed from the recorder's model. The model was wrong: in its record, the relation began with the graph's horizon, which a shorter window had moved on before. A horizon never goes back.
- At 600 MiB, feeds were refused for memory after a few writes. One very large write of a feed that leads can still fill a server.
- A writer that stalls for 10 s and dies can leave an erased string.
- Six more were real, and are fixed: [a copy of a copy](bugs/copy_of_a_copy_forgets_a_late_feed.md), [an erasure between steps](bugs/swap_passes_while_an_erasure_is_between_steps.md), [a restore from disks](bugs/restore_from_disks_undoes_half_an_erasure.md),
  [a connection from before a swap](bugs/connection_from_before_a_swap_erases_only_in_the_retired_graph.md), [empty batches](bugs/rank_gets_empty_batches_after_erasures.md) and [gRPC's integers](bugs/grpc_removal_takes_integers_that_no_string_has.md).
