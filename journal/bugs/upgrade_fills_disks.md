# Sealing an upgraded graph's lists filled the disks, and stopped all writes

**Seen** by a tester, with lists that took over half of each disk. They grew from 336 to 745 MB where there was room.

**Cause.** Sealing copies entries, and a merge frees the originals. That merge was due only once no shelf was, so the whole history was copied first. Sealing also ignored the disk's reserve.

**Fix.** Those merges come first, once a quarter of a shelf's stripes is copies. While the disk is short, sealing waits and every copy is merged away.
The test is `sealing_an_older_import_takes_little_more_disk_and_none_while_that_is_short`.

**Cost.** An old history is rewritten about four times as it is sealed. On a disk that stays short, new entries stay in memory.

In the tester's script no write then failed. On disks of 470 MB nothing was sealed, and on 600 MB all was, with a peak of 454. On 900 MB the peak was still 729,
probably because a server with room keeps its earlier checkpoints for a minute and a half.
