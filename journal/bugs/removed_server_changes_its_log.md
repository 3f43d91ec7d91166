# The refused start of a removed server changes its folder

**Status:** fixed

**Found by.** An independent audit of the promises.

**How it showed.** The audit started a server again that had been removed. The start was refused, but `catalog/log` had gained a record. [faults.md](../../docs/faults.md#mistakes-that-are-refused) says
that such a start changes nothing. No data is harmed. 3343da7 does the same.

**Cause.** A server opens its catalog member before it joins, and learns only from joining that it was removed.

**Fix.** Before it opens its catalog, a server asks the first server of its cluster that answers its greeting whether it has been removed. That server says yes only on a majority's word.
If no server has started, the member must run, since the group may need it, and the refusal comes later as before.
The test then failed once, since a start also made the ballast file if there was none. A start now only ever releases it, and the test always begins without one.

**Test.** python/tests/regressions/test_founding.py::test_the_refused_start_of_a_removed_server_changes_nothing. Without the fix the folder changes.

**Cost.** One more call at each start. Earlier releases do not understand it, which counts as a no.

**Review.** An independent review started a removed server on an empty folder, which was refused, and then added it and started it while a member was paused, which worked. A rolling upgrade from 3343da7 worked too.
Another read the change to the ballast. A start on a full disk still releases it, and a running server makes it after two seconds, as a new server always did. The test is stricter than before, since it always begins without one.
