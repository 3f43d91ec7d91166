# Folders that a log governs

**The problem.** An independent review found five ways to read a wrong table from a folder. The worst was made by one of our fixes: the import followed a Spark stream's
`_spark_metadata` by keeping the listed files that it found. A nightly job had joined one day's small files, so that day was left out in silence.
The others: Databricks' `_committed_` markers were ignored, and doubled edges; on S3 only the first and last file's folders were asked for a log;
`s3://b/run#2` read the table `run`; and a folder's marker was taken for a damaged file.

**The decision.** A governed folder must agree with its list in both directions, or is refused by the name of one file.
One listing now returns the data and the names beside it, on a disk as in a store, and all rules work on that. So the two cannot differ, and no log below the folder costs a request.
Every folder above is asked too, up to one whose name begins with `_` or `.`, since what is in there is no part of the table around it.

**What users lose.** A failed task's leftover file used to be skipped, and now stops the command until it is deleted.

| option for a file that is not listed | why not |
| --- | --- |
| Skip it, as Spark does | A backfill that another program appended has the same look, and its edges would be lost. |
| Read it | A failed task's edges would be there twice. |
| Skip it if it is newer than the log, as a running task's is | So is a backfill to a stream that has stopped. The folder is listed again instead, and only a difference that stays for half a second is refused. |

**A feed may delete its finished files,** which its log still lists. The ingest remembers only about 2,000 deleted files, so asking for each would refuse an old feed.
But a stream's log is in order, and a run that found one file had all earlier ones or was refused. So only the files after the last one that the feed has found must be there.

**Ids that stand for a missing value.** Without a table of nodes, 100 logins with the device `NULL` made one hub. Refusing the word everywhere would refuse Namibia's code and a
surname. So a word is refused only at the ends of 20 edges or more, and never if a table lists it or `--string-ids` is given. An empty string is no name, and a write cannot create it either.

**A tester then found two more.** A folder of symbolic links to a table's partitions escaped its log, so each link is now checked where it leads.
And a feed that the last release had read as `my%20feed` took the now empty key for a folder whose files had been deleted. That is refused if the decoded key has files.

**Not run.** Neither Spark nor Databricks. The tests write their logs by hand, from the vendors' descriptions.
