# A restart needed twice the index of row versions, so full servers never started again

**Status:** fixed

**Found by.** A tester of the servers.

**How it showed.** The tester gave 300,000 nodes new features on each of 32 days, and then wrote edges until three servers of 1,100 MiB refused them. After a clean restart the kernel killed each server while it
opened the replica, on every try. So it did when one node had 9 million versions, on servers that held 300 MiB of 800.

**Cause.** Opening pushed the versions one by one, so every node's array doubled through all the sizes. Nodes that were rewritten together grow in step, so no freed array was reused. Each doubling, and the sorting,
also copied the whole history into a list of 32 bytes a version. And versions that had been pruned but were still in the files came back, with no room kept for them.

**Fix.** Opening counts each node's versions first, makes each array once, and sorts it where it lies (`rows/loading.rs`). A history is copied straight from its old array to its new one. A replica owes two records for each pruned
version that is still in its files, which bounds what they add to a restart. The scrub of memory, eviction and packing also listed all of a node's versions at once, and now take a few thousand at a time.
An array of over half a million versions is owed one copy for its doubling and not two, since its unwritten end takes no memory.

**Test.** In `crates/graph/tests/graph/many_versions.rs`: `opening_makes_each_array_once_and_takes_what_was_foretold`, `a_restart_is_owed_the_pruned_versions_that_are_still_in_the_files` and
`a_very_long_history_is_owed_one_copy_and_lies_in_files_of_bounded_length`. No test measures the lists of the scrub, eviction and packing.

**Cost.** Opening reads the keys twice, which are 24 bytes a version. It needs four bytes for each node, and then four for each version of the one node that is being sorted. A server is full earlier by 32 or 48 bytes for each pruned version
in its files. No format changes.

**Considered.** Pruning while opening would make that debt needless. But it takes each node's versions in order, and the files are in order of writing.

**Review.** A tester who had not seen the fix read it, and reran both first scripts, in which no server was killed. Readers then compared 528 million rows with a model, at recent epochs, pins and past times, while histories were pruned, idle nodes were dropped, and servers were killed,
wiped and upgraded from the folders of 3343da7. No row was wrong.
