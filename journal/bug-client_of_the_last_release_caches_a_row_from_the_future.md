# A client of format 12 can cache a new node's row for too early a time

**Status:** open

**Found by.** A tester of [what waits for the clock](waiting.md).

**How it showed.** With a row step of 100, a fast feed created a node at 150, and such a client read it. A slower feed then gave it a row at 120. As of 130 the client got the row of 150.

**Cause.** That client takes a first row to be final once its step has begun before the clock. From format 13 on it is not.

**What is left.** A server should refuse such a client the rows of a node whose creation still waits. Its reads do not know the client's version yet.

**Test.** `python/tests/known_bugs/6-upgrades`, as an expected failure.
