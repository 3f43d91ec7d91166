# A model of time that does not follow the code

**Problem.** Every oracle of time had been changed along with the service, so none could show that a rule was wrong. The simulation's model had logic for idle nodes, which was only ever called without a window.

**Decision.** [A new model](../python/tests/time_model) was written from the manual and the rules alone, without reading the dating code. [Its test](../python/tests/test_time_model.py) compares it with a real server.

## How it works

A record gets two times: when it became known, and the horizon by the time that its own feed had reached. Neither depends on the other feeds. A node's records are sorted by the second, and a new life begins wherever
the node's activity so far is below it. So the model never asks who committed first, but for ties. Its docstring lists each choice that the documents left open.

A seed has up to 50 records of up to three feeds. They are played level, in a random order, and with one feed as far ahead as the service allows, each time cut into other writes and sequences. Some seeds are also streamed by
several `shoal ingest` at once. One play is pinned and exported midway, some are restored from a backup, and each copy takes the same further writes. Every acknowledgement is compared, and every row, neighbor and creation as of every time.
The seeds mix types, a relation without times, groups, string ids, steps, windows, `--drop-idle`, `known_at`, late and undated records, `import_features`, and changes of the rules, the feeds and the clock.

| option | verdict |
| --- | --- |
| Compare the orders only with each other | It cannot find an answer that is wrong in every order. Both comparisons are made. |
| Apply each write to a state, as the older models do | Reasoned about. It would decide idleness in order of commit, which is the bug. |
| Compare each play only with its own model | It missed the first find below, since both took the same writes. |

## What it found

| find | state |
| --- | --- |
| Waiting only for nodes that are alive by the clock is not enough. A feed that is over a window ahead must also wait to create a node, which a slower feed may create and leave idle. | Fixed. About one wait in seven is of this kind. |
| A sequence's record without a time kept a node that would have gone idle between the records. | Fixed. |
| With a row step, an `import_features` row from just before its node's creation read as zeros until the next step. | [Fixed](bugs/imported_feature_from_just_before_its_node_was_hidden_until_the_next_step.md). |
| A copy's `ack.superseded` leaves out a waiting row that no read could see. | [Fixed](bugs/copy_counts_fewer_superseded_rows.md). |
| A copy refused a wholly late sequence that its original took. | Fixed. |
| While rule changes were being built, `keep_rows` replaced rows in a graph without times. The simulation's model showed it. | Fixed before it was merged. |

**[One dependence on the cut remains](bugs/cut_into_writes_decides_whether_a_row_is_dropped.md), by the rule's own words.** A plain write decides idleness once, by the time reached before it. So a node that would go idle between two of its records is kept, and is dropped if they are
written apart. A sequence is refused instead. Plays that must give one graph therefore cut such plain writes, and the others follow the rule.

The model was wrong four times. `ack.late` goes by `time` even beside a `known_at`. A gateway may ask for a sequence to be split when a node only could go idle. An undated row follows imported rows group by group.
And of several imported rows that are older than their node, the manual did not say which is its first. It now says the oldest.

## Runs

All ran on three cores of a machine whose load was about 100 on 32 cores. There a seed took 0.4 to 0.6 s, so 2,000 took 20 minutes, against a target of ten.

| build | seeds | disagreements |
| --- | --- | --- |
| a0670a35, before the new rules | 0 to 299 | 122 writes did not wait, and one seed gave two graphs without any write in doubt by the rule's words. One refusal and one crash were the model's errors, and one import was ended by a signal from outside. |
| fdc62183 | 0 to 299 | 6, all of `import_features`. |
| fdc62183 | 1,000 to 1,999 | 17: 12 of `import_features`, 2 refused late sequences, 1 count in a copy, and 2 errors of the model. |
| 6ba431eb | 10,000 to 11,999 | No result: the run outlasted pytest's limit of ten minutes, which now grows with the seeds. |
| 6ba431eb | 10,000 to 10,449 | 2, which were not reduced. 130 more stopped at `shoal backup`, which that build lacked. |
| fec99f58 | 10,000 to 11,999 | 2 (10,055 and 10,898), both the open bug of `import_features` ahead of the clock. |

In that last run, 980 seeds had to give one graph in every order, and did. There were 113,391 writes, 11,875 waits, 21,226 nodes that were dropped and made anew, 300 ingests, 2,257 copies and 631 restores.
No feed goes idle in these seeds, and no server fails.

The audit's scenarios `feeds`, `idle` and `races` passed on the same build with seed 71, after its model had been brought to the new rules.
