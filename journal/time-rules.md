# Ending the bugs of dating by rule

**The problem.** Of 718 bugs, 69 were about the dating of rows, feeds and `superseded`, and 61 of those were new in one round. Many came from fixes. Each had the same shape: something was
decided at the commit that a slower feed could still change. A review proposed to stop deciding such things, and these are its rules as they were built.

## A graph with feeds takes no record without a time

Any time that such a record got was some feed's progress, so it depended on speed. [A label leaked](bugs/label_written_during_a_backlog_leaks_into_its_own_payment.md) that way, and
[a feed without times](bugs/clock_passes_a_feed_that_begins_with_rows_without_times.md) could not be told from one that had none yet.

The catalog refuses, and not the gateway. Only the catalog knows the feeds, and it does so in order with `set_feeds` and after it has recalled the key. A refused write has been stored in vain, which is cheap for a mistake in a program.

The clock used to follow every write once all feeds were idle. After an outage of the feeds' source, one label would then take it to the present, and make the whole backlog late. Now it stands.
The first feed to return would do the same to the others, so they get a grace. If they got one every time, a feed that is gone would hold the clock for ever against one that writes less often than `idle_after`. So each gets one until it has written.

## A row without a time holds from its write's last edge

It used to get the first edge of a new node, and the last edge otherwise. So parts had to carry both cases (`if_existing` with a time, `active_if_new`, `active_if_existing`), and an ingest a third (`unless_created_at`).

| option | why, or why not |
| --- | --- |
| Store it once, at the node's creation, and count the node as active until the last edge. | Without feeds no read could tell. But an export would show a node that outlives its only row, which is [the bug](bugs/new_node_with_an_undated_row_outlives_the_window_if_feeds_are_declared.md) again. |
| Have the gateway send the row twice. | It needs no new format, but doubles the largest part. |
| **Mark the row, and have the replica store it twice.** | One bit, in format 15. A replica's price counts such a row twice. |

Under format 14 the gateway sends the row with the last edge's time and the old mark, from which replicas of both releases work out the old result. So nothing writes those columns any more, though all are still read.
`if_existing` remains for "leave it out", since rows of a graph without times have no marks. `Role::IfOlder` remains too: a first row that has a time becomes an ordinary one if a slower feed creates its node sooner.

## A write waits while idleness is in doubt

[Beginning a node again](gaps.md) after the fact had lost rows. Waiting had been rejected because two writes could wait for each other. That is so if a write is judged at its own time.
Judged at the time that its feed had *reached*, the slowest feed is judged at the clock, and never waits. The review's probe had three feeds on 60 seeds: 55 graphs differed from that of level feeds, and with the rule none did.

The catalog decides, from the activity that a commit already carries. A look-up at a replica that is behind can only make a node seem older. So after such a refusal the gateway looks again at the newest epoch,
and asks the catalog before it stores anything. A writer that was held up does that from the start, so its retries cost no sync.

The rule as first worded had two holes:

- **A node that does not exist is in doubt too,** if the feed leads by more than a window. A slower feed may create it, and with level feeds it would have gone again by then. The probe never led by so much. Whoever wrote the model of time saw it. Such a node now counts as active at the clock.
- **A row that `keep_rows` leaves out was no activity.** Take such a row at 50, and another feed's row at 30. The node was active until 50 or until 30, by which came first, and the slowest feed would have had to wait. Now every acknowledged row is activity.
  The gateway sends an empty row beside it, which replicas of format 14 understand.

## An acknowledgement depends only on the catalog

`superseded` is absent if no replica tells it within five seconds, or at once if the catalog hears from none of a partition's. A replica needs no new state to know what it has forgotten: its table is full, and the write is older than all in it.
`import_features` relied on the count to know that no row was left out, so it sends its key again until it has one.

gRPC's field became `optional`. A second field would have let a new client read an old server's 0, but would have left every program that ignores it with a wrong count for good.
