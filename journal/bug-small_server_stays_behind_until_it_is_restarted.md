# A server whose memory barely holds its replicas stays behind until it is restarted

**Status:** open

**Found by.** A tester.

**How it showed.** One of three servers had 140 MiB. The graph had eight relations and three backfilled groups, and the servers were restarted under writes. The small one was still behind a minute after the last write, and caught up after a restart.

**Cause.** It is known only in part. In one such state the process held 95 MiB, of which the replicas counted 42. After what they owed, 24 MiB were free, and applying needs half of the reserve, which was 28.
Saving alone freed nothing more, and the allowance for committed writes is renewed only above that mark. We have not found what a restart frees.

**Fix.** None yet. Renewing the allowance would let a server that is really too small outgrow its limit.

**Test.** None. The tester's script takes minutes, and depends on the timing of its faults.
