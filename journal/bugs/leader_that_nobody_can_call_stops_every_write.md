# A leader that nobody could call stopped every write

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A firewall dropped calls to the leader's port, and let its own calls through. It led for as long as that lasted.

**Cause.** Raft needs only the leader's calls, and gateways must call the leader.

**Fix.** Followers already ask the leader for the result of each round, ten times a second. If no majority has been waiting for eight confirmed rounds in a row, it hands over. Rounds are counted, not seconds, so a paused leader blames nobody. A follower that is slow to apply goes on asking.

A flag in the heartbeat's reply was rejected, since it needs a new message and a second probe for what the rounds already show.

**Test.** `regressions/test_unreachable_servers.py`, for leader and follower in both directions. `shoal check` has no such fault yet.

**Cost.** None.
