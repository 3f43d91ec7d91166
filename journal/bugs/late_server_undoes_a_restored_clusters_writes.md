# After more than 64 elections, a server that was not put back could undo later writes

**Status:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** The tester let the catalog have 70 leaders after a backup, took most servers back to it, wrote, and restarted them together with the others. In half of the runs the lost history's value
came back under the new history's name, or the cluster stayed down.

**Cause.** The catalog remembered 64 leaders. If the two histories had parted before those, the [fence](../history.md#a-member-that-was-not-put-back) could not tell, and let the message pass.

**Fix.** Copies of folders now begin a history [with new ids](old_folders_of_a_grown_cluster_overrule_the_majority.md), and need no fence. For images, the cluster's catalog remembers 16,384 leaders. A message still names
64. A receiver that cannot tell from those refuses it, and gets it again with all of them. An answer names as many as the asker needs (server/src/catalog/fence.rs).

**Test.** fence.rs::histories_are_told_apart_however_many_leaders_one_has_had_since, which fails with a memory of 64. The tester's script was run again with copies and with images. A member that had only been down for 70
elections caught up with its own log.

**Cost.** The cluster's layout grows by about 12 bytes with each election, up to 200 kB, and goes to each server when it changes. Messages to a member that is more than 64 elections behind are sent twice.

**Limits.** The fence is still blind beyond 16,384 elections, and for those that an earlier release has forgotten. That matters only if most disks go back to images and `shoal restore` is skipped.

**What else was considered.** Dropping every message that cannot be judged would shut out a member that is merely far behind, and a group that needs it would not start.

**Review.** A tester who had not seen the fix read it, and reran the first script once with copies and once with images. Both runs kept the write, but the bug had shown in only half of the runs. The
tester found that the fence also makes a majority yield to [images from before the cluster grew](old_folders_of_a_grown_cluster_overrule_the_majority.md).
