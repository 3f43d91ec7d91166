# After a pause, small servers refused writes as overloaded, and the status said nothing

**Status:** fixed

**Found by.** An independent audit.

**How it showed.** Three servers of 96 MiB were paused in turn for ten seconds, under four writers. In the third pause seven of eight writes failed.

**Cause.** A server keeps room for a stored part until it is applied, or its gateway releases it. A paused gateway releases nothing, and a paused server misses or ignores the releases of others.
The room was then kept for a minute, and such a server has only 16 MiB of it.

**Fix.** While other writes wait for room, a write loses its promise if it is not committed after 1.5 s of catalog time, plus 0.2 s for each MiB. If it commits after all, the replica asks for the memory again, as it does after a restart.
The status names a server that has put writes off for lack of memory for three seconds.

**Test.** `room::the_room_for_the_write_of_a_dead_gateway_soon_goes_to_others` in the server's simulation, and `writes_that_are_put_off_count_as_a_shortage_only_if_that_lasts`.

**Cost.** On a nearly full server, a slow write that has lost its promise may be applied from the reserve, or late.
