# Stored parts stayed for longer than the promised 90 s

**Status:** fixed

**How it showed.** Under continuous writes, parts stayed for up to 150 s, and the page on memory had been changed to say so.

**Cause.** Since a [restore can go back by a minute](bug-restore_sets_aside_replicas_seconds_ahead.md), a part stays until a checkpoint that holds it is a minute old. Checkpoints were made and kept
once a minute, a file of parts took writes for 30 s, and files were swept every 10 s.

**Fix.** The minute stays, and the other waits are shorter. A checkpoint is made and kept every 12 s while writes arrive, a file of parts is closed after 10 s, and files are swept every 3 s.
That adds up to 85 s. The page promises a minute and a half again.

**Test.** `crates/server/tests/simulation/space.rs::parts_are_gone_within_90_seconds_and_a_restore_can_still_go_back_a_minute`, with steady and sparse writes. Without the fix a file of parts passes 90 s.

**Cost.** Under light writes there are five times as many checkpoints. Heavy writes caused them that often already. A replica keeps six to twelve earlier checkpoints instead of two, as hard links, but the oldest is younger than before.
While a server is down, each graph has up to 120 files of parts open instead of 40. The margin is a few seconds, so a disk that takes longer than that for one checkpoint of each replica is late by as much.

**Review.** Not yet reviewed.
