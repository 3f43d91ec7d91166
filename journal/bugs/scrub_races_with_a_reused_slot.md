# The memory scrub took a reused slot for damage
**Status:** fixed

**Found by.** This was not recorded. It came to light during the work on related bugs.

**How it showed.** It was suspected from reading, and a test then confirmed it. A sound replica of a graph with `--drop-idle` could be taken out of service and repaired. No answer was wrong.

**Cause.** A row's checksum covers its node's id, which the scrub reads from the slot a moment after it has found the row. Its lease keeps the row's frame, but does not keep the slot
from passing to a new node. Readers are safe, because a view keeps its nodes. So are checkpoints, because only saved rows are dropped.

**Fix.** When a group of rows fails its check, the scrub checks the group again under the lock that all changes to the index take. Only a second failure is damage.

**Test.** `crates/graph/src/replica/scrub.rs::a_slot_that_passes_to_another_node_during_a_scrub_is_not_damage`. Without the fix the scrub reports that a row has changed.

**Cost.** None.

**Review.** An independent review ran the test and read the change. It found no fault, and did not try it on real servers.
