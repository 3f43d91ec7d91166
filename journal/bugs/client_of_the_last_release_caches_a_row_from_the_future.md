# A client of format 12 can cache a new node's row for too early a time

**Status:** fixed

**Found by.** A tester of [what waits for the clock](../waiting.md).

**How it showed.** With a row step of 100, a fast feed created a node at 150, and such a client read it. A slower feed then gave it a row at 120. As of 130 the client got the row of 150.

**Cause.** That client takes a first row to be final once its step has begun before the clock. From format 13 on it is not.

**Fix.** That client asks a group when its nodes were created before it names rows by their steps, and asks the type for any other purpose. A group now answers with the greatest time
for a node that is created after the clock. The client then asks for the row's real start, and does not cache it. The first plan was to refuse it such rows, which would have stopped scorers that work.

A client of format 11 had the same bug, and asks nothing. It is refused such a row, and told to upgrade.

**Test.** `test_old_replays.py::test_an_old_client_caches_no_first_row_that_may_yet_change`.

**Cost.** One more round for such a batch of an old client.
