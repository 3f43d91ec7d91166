# Writes that are acknowledged while a restore is in doubt can be lost

**Status:** fixed

**Found by.** This was not recorded. It came to light during the work on related bugs.

**How it showed.** The chosen server was killed just after it had made a restore, and the command said that the outcome was not known and that no writer should go on.
The other four of five servers were restarted, and acknowledged 20 writes. When the chosen server returned they followed it into a new history, without any of those writes.
The same happened on three servers with no restart, when two were paused during the restore. Two of three that were both restarted took no writes, since they wait for the third before they vote.

**Cause.** A seal is only in memory, and a restore goes ahead without the servers that do not answer. A majority without seals goes on in the old history, and
later follows the restore although its own log has grown since.

**Fix.** A seal is saved in `catalog/seal` before it is confirmed, and a server starts with it. The chosen server saves the restore's terms: where its log ended, the epochs that it saw, and
whether the command reported it. A server that hears of a restore from a greeting asks all the others where they stand (`restore/succession.rs`). It rejects the restore, durably, if that ended
in doubt and an unsealed log is longer, or if the old catalog works and has writes that the restore did not see. A rejected restore that has taken no write is given up, and its servers return to
the old cluster with their files set aside. If both sides have taken writes, both are kept, and [the operator chooses](../../docs/histories.md#two-histories).

Two cases were fixed later: [a reported restore that is heard of without a majority](reported_restore_loses_later_writes.md), and [a second restore](second_restore_loses_a_history.md).

**Test.** python/tests/regressions/test_restore_interrupted.py: `test_a_restart_does_not_end_the_wait_for_a_restore_in_doubt`, `test_a_restore_is_given_up_if_those_it_did_not_reach_have_taken_writes` and
`test_two_histories_that_have_both_taken_writes_are_both_kept`. Without the fix the first has its write acknowledged, and in the others the old majority follows the restore.

**Cost.** A restart no longer ends the wait for a restore in doubt. A server that cannot write its seal makes the restore fail. Following a restore late takes up to a second longer. Even a reported restore can be given
up, and two histories that have both taken writes stay apart until the operator chooses. There are three new small files and two new requests, which earlier releases ignore, and so follow as before.

**Review.** An independent review found those two cases, in which acknowledged writes were left only under `lost-*`, and fixed them. With servers of 3343da7 it founded a mixed cluster,
upgraded one server at a time and restored, and had each release follow the other's restore, with no loss. From reading only: servers give a restore up one by one, so if its first write is committed at that very moment,
a server that holds the write's parts and has not yet seen the commit may leave. Its parts are then under `lost-*`.
