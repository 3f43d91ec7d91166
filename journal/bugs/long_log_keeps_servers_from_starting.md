# A long log kept every server from starting

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** With 2,048 partitions and a server away for two minutes, no server that was restarted ever started again.

**Cause.** A mirror's update was limited to 5,000 writes for each graph, but not in bytes, and passed the 32 MiB of a message.

**Fix.** All graphs of a message share a budget of 4 MiB (`catalog/src/feed.rs`).

**Test.** `crates/catalog/tests/catalog/feed.rs`: `no_message_is_large_however_wide_the_writes_and_however_many_the_graphs`. Without the fix a message has over
40 MB.

**Cost.** A member measures each epoch's record before it sends it.

**Review.** An independent review played the script with a development build and with a release build, on 32 cores under a load of 100 to 240. Both times the server that had been down
started, and both times the script still said `BUG`, since the other two did not start within 25 s of the last restart. They are slow and not stuck. Given longer, they started after
70 s and 55 s with the development build, and after 30 s with the release build, of which 25 s were processor time. A profile showed them in `PartFile::open`, which makes one read
for each of about 8.6 million stored parts, as it did before the fix. Reading those files in larger pieces should shorten that, and was not tried. Nor was the script played on an idle machine.

The script was later run once more, on a release build of 2ec852b at a load average of about 20. All servers started within its limits.
