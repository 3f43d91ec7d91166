# `shoal status` gave up before it reached a live server

**Status:** fixed

**Found by.** An independent review.

**How it showed.** With the first 20 addresses silent, it said that no server answers.

**Cause.** Addresses were asked in order, half a second apart, for ten seconds.

**Fix.** A list of more than six is shuffled and pinged within three seconds, and the call begins with the first that answers. Sending the calls themselves faster was rejected: each status surveys the whole cluster.

**Test.** `regressions/test_unreachable_servers.py`.

**Cost.** One more round trip for an operator's call on a long list.
