# CI builds side by side, and runs one pool of tests

**The problem.** `.ci/run` took up to 35 minutes on 32 cores, most of which were idle. It built three times in a row, built again for the wheel, and ran the Rust
and the Python tests one after the other. Each suite ended waiting for a few long tests, and most tests wait for timers and not for a core.

**The decision.** `make --jobs` lints and builds at once, and the wheel is packed from the build that the tests use. pytest then runs every test, Rust's included, from one queue,
longest first, with a worker for each core if each can have 2 GB. No test's limit, load or seed changed.

## What each change was for

They landed together, so only their sum was timed.

| change | why |
| --- | --- |
| The wheel is packed by a hook of hatchling, in place of maturin. | maturin built the extension with flags of its own, so everything was compiled again. |
| The command's integration tests are one program. | Each of their files was linked with the whole server. |
| Rust tests run as pytest's (`python/tests/test_rust.py`). | Two runners side by side each take the whole machine, and two in a row each have a tail. |
| Each long test is followed by a short one (`python/tests/pool.py`). | A worker of xdist holds its next test too, so two long ones in a row would wait for each other. |
| A test that waits for a condition asks less often as time passes. | Many conditions start `shoal status`, and did so up to 50 times a second. |
| A script of a known bug fails CI if it passes or has no verdict. | A crash used to count as the expected failure. |

## The result

From a clean clone on 32 cores, with some other work beside it, the builds took 481 s and the tests 444 s, before the last fault run. That was 325 minutes of CPU, so two cores would need far more than 90. It was not run on two.

## Where the CPU goes

A run with warm builds took 160 minutes of CPU, so the builds were the other 165. We then timed each call of the compiler, in one clean build on a busy machine, with the first three changes below. It took 101 minutes.

| build | minutes | the largest parts |
| --- | --- | --- |
| release | 49 | Optimising `shoal` and `shoal-tools` at link time takes 26. |
| tests | 44 | Our own crates take 26, and Arrow, Parquet and `object_store` 7. The small test programs take seconds each, so we did not merge them. |
| Clippy | 8 | |

| change | gain |
| --- | --- |
| Macros and build scripts are not optimised. A level for `"*"` had applied to them too, in two builds. | With the next two, 64 minutes. They were not timed apart. |
| CI builds nothing incrementally, and no release of the simulator. | |
| `Group::start` leaves its work to a function that is not generic, since each caller compiled all of Raft. | |
| With fewer than eight cores, CI does not optimise at link time. | Not measured. We expect 15 to 20 minutes. |
| The ranks of `test_shares.py` are forked from a process that has PyTorch. | 5.5 s for each of about a hundred ranks. |
| The simulation searches its files with `memmem`, and the directory keeps its size. | 5% and 8% of that test's profile. |

Turning off Arrow's debug assertions gained nothing (87 s against 90 for `arrow-select`). Nearly half of Raft's simulation is openraft checking its own state, which we kept. An idle server takes 3% of a core, with no single cause.

So we estimate 225 minutes for a machine of two cores, or nearly two hours. That is still over 90 minutes, and it has not been run.

## Tests whose load changed with the product

- `a_second_graph_whose_nodes_do_not_fit…` imports 3.6 million nodes and not 2.4, since 2.4 million now fit in its 256 MiB.
- Two tests in `test_row_versions.py` give each version a time of its own. With shared times they are sealed, and fit.
- `test_the_strings_of_dropped_nodes_take_little_disk` also waits for the save that releases freed slots. Its limit is the same.

A review found `test_a_restart_of_several_partitions_takes_no_room_from_writes` weaker than it was. It waits until its versions are sealed, so its restarts load less. Keeping them ahead of the clock should restore that, and has not been tried.

## A count of reads that held for half a second

`test_a_server_with_more_data_than_memory` wanted one read of a file for each row, and now and then saw 85 for 741 rows. The guess was that rows stayed in memory until the first eviction.
Sampling every 0.3 s showed the opposite: 741, 741, 85, 78, 78. After its first look at its memory the server reads neighboring rows in one call, and the test usually ended before that.
It now counts bytes, and checks the reads both before and after.

## A bound that the loader had outgrown

`test_a_pass_goes_on_without_one_server_and_resumes_after_losing_two` allows eight batches ahead, but a loader that has to wait may fetch up to 64. The test now caps its loader at eight.

## Fewer clusters at once

With four more workers than cores, the load reached 180 on 32 cores, and each run had about two failures that did not recur. The longest tests start first, so all eleven of `faults::` began early, though each wants four cores.
In one run, `servers_with_readers_fail` had two of five members killed, and its leader stepped down three times for lack of a majority. An error then named no partition. We blame the load, without proof.

The pool now has three workers for four cores. The tests of `faults::` follow it, with eight cores each. CI used to play them twice, and now plays them only in the stricter way, with no timeout excused. It also syncs the builds to disk before the first test.

## A rebuild with the default `--replace-after`

`shoal check` sets it to eight hours, so `crates/cli/tests/cli/rebuilds.rs` cuts all power three times during a rebuild, under load. Its first form killed two members of five, and never recovered: a member that restarts must hear from three of the other four.
Its second let one of them return, and a review found that it then needed no rebuild. Now one member and one other server stay dead. That passed 16 times of 16, and the case that waits five minutes passed once. An earlier run of that case failed while the disk was full.

## A port that was taken in between

One run failed because a notebook's kernel could not listen. Jupyter asks the kernel for free ports, closes them, and starts a process that binds them a second later. Meanwhile any of the other tests' connections may take one.
Those two tests now use Unix sockets. Two tests of a server's start chose their ports in the same way, and now reserve them as the other tests do.

## Not explained

Each of these failed once, at a load of about 180 on 32 cores.

- `amnesia::a_read_does_not_begin_again_for_a_server_that_it_can_do_without`: one of twelve reads began again. It gives another replica half a second to answer. It then passed 96 times of 96, with 24 at once on ten cores. With 20 at once on two cores, its clusters did not even start.
- `small_disks`, `writes_are_refused_before_the_disks_are_full_and_go_on_once_old_rows_expire`: a write with a brief timeout ran out of time. The test then passed three times on a quiet machine.

## Cores of their own for tests that race a deadline

Of five runs in a row, two passed. The tests that failed now and then all wait for a real deadline: `test_deadlines`, `test_stalled_trainer`, a handshake in `test_security`, the large writes and `faults::`.
They shared 32 cores with 25 other tests, some of which start a dozen servers. They now run after the pool, four at a time, and each worker and all that it starts are confined to eight cores (`python/tests/pool.py`). No limit, load or seed changed.
That also lessens the contention that those tests meet, so a bug that needs a starved process is less likely to show there. `make faults` and the audit still starve servers on purpose.

CI built six earlier releases, one after the other and after the tests. It now builds the last one, beside the other builds. Frozen folders stand in for the rest.

## A member that was short of memory no longer

`a_member_that_is_short_of_memory_falls_behind_until_it_is_needed` hung for its 60 s in one run of CI, in code that had not changed. By itself, 32 at a time, it hung in 10 runs of 160.
In all ten the small member's log had 29 kB, beside a snapshot. It had taken all the large commands, probably as the first leader, and had rightly dropped its log. It was then no longer short, and kept up with the empty commands that the test sent while it waited for it to fall behind.
The test now sends large commands whenever that log is small. Its limit and its assertions are the same.

## Runs at format 15

Each was a clean clone on 32 cores. The first two had a load of about 100 from other work beside them, and the third a recorder and some tests.

| commit | builds | the pool | outcome |
| --- | --- | --- | --- |
| 8153861b | 379 s | 685 s | Two failures: a test that read another client's write too soon, and the export of format 11. Recording the long tests then crashed. |
| 09f56f6f | 382 s | 552 s | Two test files had one name. The later stages, run by hand, passed in 341 s. |
| 69acaa45 | 342 s | 499 s | The hang above. |
