# The refused start of a removed server changes its folder

**Status:** open

**How it showed.** The audit started a server again that had been removed. The start was refused, but `catalog/log` had gained a record. [faults.md](../docs/faults.md#mistakes-that-are-refused) says
that such a start changes nothing. No data is harmed. 3343da7 does the same.

**Cause.** A server opens its catalog member before it joins, and learns only from joining that it was removed.

**Fix.** None was tried.

**Test.** `python/tests/known_bugs/5-hangs-and-failed-calls/removed_server_changes_its_log.py`, which is expected to fail.

**Cost.** None.

**Review.** Not yet reviewed.
