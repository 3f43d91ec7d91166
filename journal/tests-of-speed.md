# A review of the changes to tests after b692cd44

A reader who wrote none of these changes compared b692cd44 with 057d789c, and ran nothing. The review covers every changed or removed line of an existing test, of the scripts that show known bugs, and of the simulator. Only some new tests were read. Later commits, including any repairs of what follows, are not covered.

No fault test has a looser limit, other timing or another seed. One has another workload, which is in the second table.

## Weaker

| Test | What changed | As strict? |
| --- | --- | --- |
| `test_removals_in_copies.py`: a tie between feeds | The expected failure became eight cases. Its old case now demands a refusal. It no longer compares the edges after a swap that passes, and one case demands that a copy passes which lacks an edge that the original kept. | For the old case, stricter. For the others, no: where both graphs had the same order, it should compare their edges. |
| `read/hot.rs` | The cache has 12,000 rows, where it had 8,000, since fifteen steps are no longer overbooked. | Nearly. The bound of 800 and the assertions are the same, but it no longer reaches the overbooking. A case with over 128 steps would. |

## Changed with a rule, or to reach a verdict

| Test | What changed | As strict? |
| --- | --- | --- |
| `write_that_loses_its_room_is_refused_late.py`, a fault test | Each write has 380,000 nodes, where it had 320,000. In one run both had fitted, so nothing was refused. | Yes. The fault, the limit of three seconds and the demand for a refusal are the same. It needs one write to fit and two not to, and fails if either is untrue. The margin is narrow: 450,000 fitted once in two. |
| `pacing.rs` | The slow batch takes 2,000 ms of its 5 s, where it took 1,500. The file moved to the scheduler. | Yes. It follows the fair time, which is a third of the timeout and was a fifth. |
| `reads/turns.rs` | Batches take 1,000 and 2,500 ms, where they took 100 and 2,000. The first is fair, and was quick. | Yes. The expected limits are the same. A quick batch now adds up to three turns, and `turn_limit.rs` checks that none is then late. |
| `hosts.rs` | A host that is behind must cost over 1.7, where it was 2.0. | Yes. It follows the power of two, and is tighter: the price is 1.717, and was 2.95. |
| `test_packing.py` | The first read in 8 bits must exceed 0.8 of the plain size, where it was 1. | Yes. Its exponents may now be coded. Bytes are still compared exactly, and other types keep their bound. |
| `balance.rs` | The lead is a constant of four steps. | Yes. That was its value, and a loader's with short steps. `test_balance.py` has the shorter lead of long ones. |
| The benchmark's dealer, and its unit test | Reports take effect after two steps, where they took four. | The assertions are the same. But balanced rates cannot be compared with earlier ones as a gain of the loaders alone, whose lead is `prefetch + 1`, or four by default. |
| `lists/search.rs` | The lines on `Glance` went with that code. | Yes. A test in `trimming.rs` compares its successor with a filter. |
| `fuzz_ranks/fuzz.py`, `shares_rank.py` | Ranks meet once more after they have joined their group. | Yes. That ends a race in connecting, before any script begins. Scripts, seeds and checks are the same. |

## As strict, or stricter

| Test | What changed | As strict? |
| --- | --- | --- |
| `test_unfaithful_copies.py`: a feed that is declared late | The expected failure became an assertion, with two more cases. | Stricter. It checks the message, and that faithful copies pass. |
| `test_removals_in_copies.py`: an idle node | The expected failure became an assertion, with a restart and another writer. It counts by `degree`, where it sampled. | Stricter, though it no longer samples. |
| The simulator | It gained turns, balance, shared cores and a stall. The timeout and the retention belong to the scenario. | Yes. Existing scenarios keep 5 s and 6 s, and have the additions off, which then draw no random number. The judge and the existing tests are unchanged. |
| `read/pieces.rs`, `read/numbers.rs` | They follow new interfaces, with the same nodes. They add wide handles, placeholders, both orders and several subgraphs in one table. | Stricter. |
| `lists/entries.rs`, `sealed/span.rs`, `together.rs`, and the fuzzer of replies | They also check attributes, several first guesses, quicker writes and coded exponents. | Stricter. |
| Unit tests of `labels.rs`, `columns.rs`, `part/mod.rs`, `committer.rs` and `locate.rs`, `cache/tests/versions.rs`, the catalog's tests and rigs, and `simulation/import.rs` | They follow new signatures and fields. | Yes. |

## New tests

All three new expected failures are strict, and name an error. Three new tests were loosened before they were committed, and one runs only on some machines.

| Test | What is loose | As strict as it should be? |
| --- | --- | --- |
| `simulator/tests/full_hosts.rs` | With seed 0 alone it failed, as balanced steps kept 80% of the rate and not 85%. It now takes the mean of three seeds. | It shows 85% on average, and not in every run. Its author found 101% over eight seeds. |
| `simulation/feeds.rs` | Four feeds' writes may take two and a half epochs, since the simulated catalog does not wait for the rest of them. | It shows that they share their calls, but not that they share one epoch. |
| `together.rs`: slow writes | Each feed must make 17 writes of a possible 20. | Yes. It also bounds the departures. |
| `test_packing.py`: coded exponents | It is skipped without AVX-512. | Elsewhere only the unit tests cover the code, with every kernel that the processor has. |

## Constants, promises and documents

| Change | What it does to a promise | Is the manual true? |
| --- | --- | --- |
| A feed's write waits as long as its last one took, up to a second, and then up to 10 ms before each of two steps. | It weakens the promise of at most 60 ms. | `docs/clock.md` has the first part, and lacks the 20 ms. |
| A swap compares ties. | It strengthens one. | Not quite. `docs/renewal.md` says that the copy has removed the same edges. At the clock it may have removed more, and only about 32,000 nodes are compared. |
| Balance has a shorter lead, and its median begins empty. | The bounds on sizes and the seeds of a step are the same. | Not quite. `docs/ranks.md` says that ranks agree in the background, but in long steps a rank waits for the store. And a pause in a job's first few steps does move seeds. |
| A batch may take a third of its timeout, and the stragglers' queue begins with more turns. | None names a share. Less time is left for faults: in one simulated overload 51 reads of a very slow host failed, where 21 had. | Yes. |
| A host's price is the square of its pace, and is remembered for eight batches. | None. | Yes. |
| A relay waits less once it has three answers in four. | None. It never waits longer than before, and later answers follow. | Yes. |

## Unsafe code and decoders

The reader also went through the coded exponents, the packed numbers, the short times, the streamed rows, the prefetcher, the leases on rows, the client's lists and labels, and the runs of a read of the past. None was found to reach out of bounds, to leave old bytes in a batch, or to panic on a malformed message.

One thing rests on a count alone. `Edges::finish` fills arrays that may hold an earlier batch, and does not assert that it has reached their ends. It does reach them as long as each node is answered exactly once.
