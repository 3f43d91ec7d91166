# A review of the changes to tests after e7b97da6

A reader who wrote none of these changes compared e7b97da6 with 3dcbae14, and ran nothing. The review covers every changed or removed line of an existing test, model or checker. New tests were searched for missing assertions and swallowed errors, and only those that the search found were read in full. Later commits, including any repairs of what follows, are not covered.

## Weaker

| Test | What changed | As strict? |
| --- | --- | --- |
| `tools/audit/timed.py` | It excuses every refusal of a write within which a node "may go idle", on any graph that drops idle nodes. | No. A server that refused all such writes would pass, and the refused records are not sent again. The model should justify each refusal. |
| `cli/tests/promises/window.rs`, a fault test | Its writer halves any write of several edges that it is told to split. | No. The records and the checks of reads are the same, and the refusal is documented, but a false refusal passes. The test should check that a node does go idle. |
| `tools/bench/src/timed.rs`, which the soak uses | With `--drop-idle`, all edges of a write have one time. | No. The workload avoids the new refusal. It should keep its times, and split when told to. |
| `frozen_trainers` in `cli/tests/cli/turns.rs` | The frozen trainers' timeout fell from the tests' patience to one standing. | No. The assertions are the same, but the fault is milder. A new test covers one frozen trainer of this release. One of the last release now holds its turn for its whole timeout. |
| The simulation's combinations: refusals | A plain write may be refused if the model finds that one of its nodes could go idle. Such refusals are counted with those of sequences. | Nearly. Each refusal needs a reason, but the count no longer proves that a sequence was refused. |
| `time_model/play.py`: backfills | It plays the backfills that wait, and moves the clock for them. | It covers more, but existing seeds that have such a backfill play differently. Nothing demands that one occurs, or that it waited. |

## Changed with a rule

| Test | What changed | As strict? |
| --- | --- | --- |
| The model of time: splits | It no longer cuts writes to avoid idleness. It demands the refusal where one is due, allows it only with a reason, and demands that it occurs. | Stricter. Seeds that were cut now play the harder case. |
| The models of time, of the oracle, of the simulation and of the audit | A row without a time counts as given the time from which it holds. The simulation counts `--max-late` from a feed's own time, and the model of time has `ack.late` go by `known_at` in a relation without times. | Yes. They are as exact, and follow `docs/clock.md`. |
| `test_exports_and_ingests.py` and the model of time | Neither a graph nor its copy counts a waiting row that another hides. The expected failure became an assertion. | Yes. It follows `docs/clock.md`. The rule that every row which is left out is counted now has this exception. |
| `test_dtype.py`, and the rounding of the oracle and the audit | A finite value is clamped in 16 bits, where it became infinite. The value that must give no warning is 65,480, where it was 65,504. | Yes. Bytes are still compared exactly. But a pinned replay that held such a value gets other bytes than before, although pins are promised to keep theirs. |
| `test_input_forms.py`, `test_input_values.py`, `test_proofs.py` | They round a float, or use a small code, since `--round` no longer rounds integers. | Yes. A new test checks that refusal by its message. The new check in `test_input_forms.py` accepts any failure, and should name it. |
| `test_changing_folders.py`: a finished feed's bookmark | With times it has one more field. | Yes, as to its length. It no longer shows that earlier releases can read it, which they cannot after `shoal upgrade`. |
| `test_course.py`: looks into a resumed pass | With one rank it demands a refusal, loads the state again, and goes on. | Yes. A loader that cannot know raises, as `docs/loaders.md` says. |
| `loop_of_one_batch_counts_as_a_look.py` | It shows the case that remains. | Yes. `test_course.py` has the case that was fixed. |
| `test_erasing.py`: a graph that was swapped out | The new graph's feeds are ended before its erasure. | Yes. The old graph keeps its feeds, and the assertions are the same. |
| `test_backup_command.py`: a store that takes nothing | It demands that there is no gap. | Yes. `test_backup_status.py` tests the new base after a gap. |
| `catalog/backups.rs` | The log waits twenty minutes for a follower. | Yes. Both sides of the limit are checked, and a new test keeps the minute for other backups. |
| `catalog/graphs.rs` | A swap of a graph with itself must be refused. | Yes. |
| `reads/turns.rs`: the limit | Slow verdicts must lower it from 41 to under 30, where it was from 22 to under 11. Every job begins with one turn, or with as many as its client names. | It follows the new rules, but the bound is looser, and could be exact. |
| `pacing.rs` | The queued batch is a fair one, since a quick one now frees its process. | Yes. A new test has the quick one. |
| `shuttle.rs` | The test of longer shared batches went with that code. | Yes. A test of the new bound replaces it. |
| `admission/mod.rs` | A batch of an unseen kind has no known size, where it counted as large. | Yes. |
| `test_graph.py`, `test_backup_lag.py`, `alerts.test.yml` | They follow a new message and a new label. | Yes. Their author could not run the tests of the alerts. |

## As strict, or stricter

| Test | What changed | As strict? |
| --- | --- | --- |
| `graph/quiet.rs`, `prices.rs` | They also run with nodes asleep, have a higher bound, and check more prices. | Stricter. |
| `graph/erasing.rs` | Sixteen new seeds take lean steps. | Yes. The old sixteen play unchanged. |
| `shoal check` | It has two more faults, and options for backups. | Yes. They are off unless named, so a seed deals the same faults. |
| The tests of upgrades, and the `Makefile` | They run from the last two releases. | Stricter. Every earlier case remains. |
| `test_scoring.py`, `test_kubernetes.py` | The scorer is given a dead address first, and the manifest's strategy is checked. | Stricter. |
| The benchmark's scorer | It sends a call that reached no server to another, within the same deadline. | The limit is the same, and `docs/scoring.md` advises this. Its counts of failures cannot be compared with earlier ones. |
| Unit tests of `precedence.rs`, `rooms.rs`, `persist.rs`, `chain.rs`, `dial.rs`, `names.rs`, `real_time.rs` and `slot.rs`, `lagging_feed.rs`, and the rigs | They moved, or follow new signatures and fields. | Yes. |

## New tests

None was found that cannot fail. All seven new expected failures are strict, and name an error. Two tests could be tighter.

| Test | What is loose | As strict as it should be? |
| --- | --- | --- |
| `test_a_relation_that_merges_repeats_takes_a_removal_from_a_feed` | Any `InvalidArgument`, even from its import, counts as the expected failure. | No. It should match the message. |
| `test_an_export_fails_if_an_erasure_ends_after_its_last_read` | It checks nothing if the export ends before it is paused. | No. It should demand that the race was won. |

## Limits that documents gained in place of a fix

| Document | Limit | Does a test show it? |
| --- | --- | --- |
| `faults.md` | Jobs queue behind one whose link is slow. This is worse than in e7b97da6. | An expected failure does. |
| `erasing.md` | An export's copy stores an erased string for a write that fails. An older limit on links was narrowed, and remains for imported ones. | Expected failures do. |
| `removing.md` | Feeds may give different graphs if an edge's time equals its removal's `known_at`. Ties were always allowed to differ, but a swap does not notice. | An expected failure does. |
| `removing.md` | A write whose removals take over 262,144 edges of a partition is refused, instead of being made harmless to other clients. | It is recorded as a fix. |
| `loaders.md` | The workers of another `DataLoader` keep batches from before an erasure. | No new expected failure does. |
| `promises.md` | Promises 3 and 9 hold for a gRPC caller only if it sends its last epoch and mark. | No. A server cannot remember such callers. |
| `kubernetes.md` | A worker that takes too much memory can get its server killed. | No new expected failure does. |
| `backups.md` | The loss of an object in a very large backup may be noticed only after hours. | No new expected failure does. |

At 3dcbae14 the README's known issues had none of the newly recorded bugs. A search of the added text found no mention of how the work was organized, of issue numbers, or of one machine's paths.
