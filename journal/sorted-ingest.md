# An ingest sorts its files, and lets finished ones go

**The problems.** An ingest read one file after another, so of eight sorted files of one day, 107 of 800 times were kept. And its progress was a count and a digest of all records,
so it stopped for good once an old file had been deleted.

## Sorting

| option | why, or why not |
| --- | --- |
| Make each file a feed. | It would replace the graph's list of feeds, and does nothing for unsorted files. |
| Merge the files as they are read. | It needs a decoder open for each of thousands of files, and a second way for unsorted ones. |
| **Sort each run's new files on disk.** | The export's external sort does it, in buffers of 32 MiB. The order is stable, so a count still says where to go on. |

Correcting a wrong time moves its record, perhaps among those that are written, and the ingest could then never go on. So a time from the future, or one beyond a gap that its own file comes back from, is refused
before anything is written. We first did the same for a malformed line. That broke the promise that all before such a line is written, and 11 tests said so. If the files are each in order,
all are now cut at that line's time, and the rest forms a group of its own later.

## Deleted files

The saved order now has each file's number of records, their digest, and the place of its last record. A missing file is passed over if that place is written. This costs one more reading of new files,
and about 35 bytes a file in the catalog in place of 8. So that a feed can go on for ever, all but the last 2,048 to 4,096 deleted files are only counted.

A renamed file looks like one that was deleted and a new one, and would be written twice. So a new file that begins with the records of a missing one makes the run check the whole input, as it did before.
Our own test then failed, because two days' files of one edge each were equal by chance. A file of up to 1,000 records without times therefore counts as the same only if its time of modification is too.
Records that are shuffled into other files cannot be told from new ones.

An order of an earlier release is still read, and its files keep the order in which they were begun. They may be deleted once a run of this release has written a record.

**Tests.** `python/tests/test_feeds.py`.
