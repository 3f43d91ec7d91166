# A write with `edges_before` was sent to servers that ignore it

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** A write with a key and `edges_before=` was acknowledged by servers of format version 8. Sent again after their upgrade, it was refused as a
reuse of its key.

**Cause.** Those servers do not know the field. They stored the rows before the edges, which is not what was asked, and left the field out of the digest of the
write.

**Fix.** Before its first such write, a client makes sure that the cluster uses version 9 or later, and otherwise raises `InvalidArgument`. It finds out by
listing the bookmarks, which needs the same version and which every release either does or refuses.

**Test.** It was removed with the case itself: since format 11, no client or server works with a server of format 8.

**Cost.** One more call for each client that writes with `edges_before=`. Such a write is refused until `shoal upgrade` has been run on a cluster of version 8.

**Review.** An independent review read the change, and wrote with `edges_before=` at every step of an upgrade from version 9, which was never refused. Listing bookmarks needs
the same token as writing. It had no program of version 8, and so could not run the original script.
