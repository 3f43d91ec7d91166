# The first writes to a long history could get servers killed

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Servers of 683 MiB had imported 5 GB of history. The first small writes took most of the 160 MiB that they keep free, and in two runs of eight all of it.
Servers of 531 MiB refused every write from the start.

**Cause.** The kill itself was not repeated, so no one cause is proved. With one server in place of three, the last release peaked at 561 and 581 MiB, and in the longer run went on to refuse writes. Four things took memory.
The first and the second were measured, and the others are from reading.

1. With the default row step, the import sealed nothing. About 210 MiB were an index of ten million versions, and the first write set off the sealing and rewriting of all of them.
2. Steps of compaction took up to 55 MiB out of the free 160. A merge evicted no row until two thirds of those were gone.
3. When the replicas' shares of memory changed, one loaded up to 128 MiB into a share that another had yet to give up. Eviction waited until every replica had had its turn at loading.
4. The first entry of each stripe's tails touched several huge pages.

**Fix.** From format 13 an import seals short steps in spans. A merge evicts rows before it takes their reserve. Loading takes only what was measured to be free, and eviction goes on between replicas.
Small tables have no huge pages. An import that would leave less than the reserve for writes is refused. With all of these, the one server peaked at 430 MiB, in one run.

**Test.** `an_import_seals_short_steps_in_spans_and_answers_as_one_that_does_not` in `crates/graph/tests/graph/sealed.rs`, and `an_import_that_would_leave_no_memory_for_writes_is_refused` in the server's simulation.
The second and third changes have no test of their own.

The review's script needs about 20 GB of disk. In one later run with a release build, its servers went from 379 MiB to at most 416, of 683. One run proves little, since it failed only now and then.

**Cost.** Such an import writes its old rows twice, as one with long steps already did. Rows leave memory for a merge sooner. A graph that is only read must leave room for writes too.

**Two tests lost their premise.** An import now seals short steps in spans, so the history of `test_row_versions.py` came to fit in memory, and two
tests that expect a refusal failed. Their versions now lie ahead of the clock, where nothing is sealed. Their
limits and assertions are unchanged.
