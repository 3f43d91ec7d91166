# Stored parts stayed for longer than the promised 90 s

**Status:** fixed

**Found by.** This was not recorded. It came to light during the work on related bugs.

**How it showed.** Under continuous writes, parts stayed for up to 150 s, and the page on memory had been changed to say so.

**Cause.** Since a [restore can go back by a minute](restore_sets_aside_replicas_seconds_ahead.md), a part stays until a checkpoint that holds it is a minute old. Checkpoints were made and kept
once a minute, a file of parts took writes for 30 s, and files were swept every 10 s.

**Fix.** The minute stays, and the other waits are shorter. A checkpoint is made and kept every 12 s while writes arrive, a file of parts is closed after 10 s, and files are swept every 3 s.
That adds up to 85 s. The page promises a minute and a half again.

**Test.** `crates/server/tests/simulation/space.rs::parts_are_gone_within_90_seconds_and_a_restore_can_still_go_back_a_minute`, with steady and sparse writes. Without the fix a file of parts passes 90 s.

**Cost.** Under light writes there are five times as many checkpoints. Heavy writes caused them that often already. A replica keeps six to twelve earlier checkpoints instead of two, as hard links, but the oldest is younger than before.
While a server is down, each graph has up to 120 files of parts open instead of 40. The margin is a few seconds, so a disk that takes longer than that for one checkpoint of each replica is late by as much.

**Review.** An independent review wrote to every partition of one real server twice a second, on a machine that was overloaded ten times. With 200 partitions the parts stayed for up to 111 s. With 1,500 none had gone
after 143 s, and neither had they at 3343da7. So the 90 s hold only where one checkpoint of every replica takes a few seconds. With 1,500 partitions, memory and the latency of writes were about as at 3343da7, and the folder took
179 MB instead of 119. The threefold number of open files of parts was [a bug](checkpoints_use_up_descriptors.md), and is fixed. The test's bound on earlier checkpoints was raised from 8 to 14 after it had failed.
The review worked that bound out from `Earlier::wants` and agrees: 8 was a wrong guess that no page promises, and the limits of 90 s and of a minute were not touched.
