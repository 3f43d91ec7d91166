# A server that died as it made a restore sometimes rejected the next one

**Status:** fixed

**Found by.** A developer, through a test that failed now and then.

**How it showed.** `test_a_server_that_died_as_it_made_a_restore_follows_the_next_one` failed in 7 of 60 runs on a busy machine. The server came back, said that the
second restore lacked writes of its own history, and stayed out of the cluster. Nothing was lost.

**Cause.** As the leader, that server can have logged a write that the others never got. Its own restore then begins with that epoch, and it took this for a write that it
might have acknowledged after the second restore.

**Fix.** The epochs that a server's history began with are older than any later restore, and no longer count (`restore/succession.rs`).

**Test.** `what_a_restore_in_doubt_began_with_is_not_later_than_the_next_restore` in that file. The unchanged test above then passed in 80 of 80 runs.

**Cost.** None.

**Review.** A tester who had not seen the fix gave the server the longest log on purpose. It followed the next restore in two of two runs, and was stuck without the fix. If it had acknowledged
writes since, it kept them.
