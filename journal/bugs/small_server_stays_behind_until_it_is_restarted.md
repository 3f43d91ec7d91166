# A server whose memory barely held its replicas stayed behind until it was restarted

**Status:** fixed

**Found by.** A tester.

**How it showed.** One of three servers had 140 MiB. The graph had eight relations and three backfilled groups, and the servers were restarted under writes. The small one was still behind a minute after the last write, and caught up after a restart.

**Cause.** In one such state the process held 95 MiB, of which the replicas counted 42. Each arena of rows kept up to 4 MiB of free frames, so as not to split a huge page, and no budget counted those.
There are two arenas for each group of each replica, so that server had sixteen. Evicting its rows thus freed almost nothing.

**Fix.** An arena without huge pages gives its free frames back in units of 64 KiB (`graph/src/machine/frames.rs`). The tester's script, which had failed in every run, then said `ok` in three of three.

**Test.** `a_small_arena_gives_its_free_frames_back`, in that file.

**Cost.** A small arena that shrinks and grows again takes more page faults.
