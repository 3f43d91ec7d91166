# Backups

**The problem.** The only backup of a running cluster was an export. It reads every edge and row each time, and its copy has other epochs and other samples. So operators used disk images, which caused about fifty of [our bugs](bugs.md).

The options below were weighed by reasoning, and only the chosen ones were built. [benchmarks/backups](../benchmarks/backups) has the measurements.

## What is stored

| option | why, or why not |
| --- | --- |
| Every checkpoint's new files | Checkpoints are twelve seconds apart, and compaction rewrites an unsealed entry about fifteen times. |
| The import and all writes since | A restore would take longer every day, and nothing could expire. |
| **A checkpoint now and then, and the writes between** | A sealed file is stored once. A write is stored twice, in the log and in a later file. |

A base is due when the log is twice the unsealed files, so copying those again adds at most half of the log.

## Who uploads

| option | why, or why not |
| --- | --- |
| Each partition's replica | It scales with the cluster, and was the first plan. But every server needs credentials and a spool, a folder must be shared by all, and the catalog must choose uploaders and replace them. |
| **One process outside** | It borrows files and fetches parts as a repairing peer does, so servers gain four small calls and cannot be held up. Its link limits the first backup and a restore, which is **the design's weak point** for tens of terabytes. |

## The catalog's share

The log that mirrors get has no keys or bookmarks, and adding them would send them to every server. Replaying Raft entries would tie a backup to one release's rules.
So the members keep a small note for each epoch, and only while a backup is reading. Keys already lie in order of position, and are read from their table.

The catalog cuts its log as soon as all replicas have saved, which can be a moment after a commit. So it waits for a backup, but for a minute at most, and not when a server asks to cut.

Checkpoints may be older than the moment at which a backup begins, and those epochs have no notes. We first meant to store them without. But such a piece of the log could join an earlier one that had notes, and hide a gap in the bookmarks.
Instead a base waits until each checkpoint has that moment. Lending makes a replica save within two seconds.

## No locks

Each object is named by its contents or by the catalog's revision, and states facts about one history. A base is written last. So a killed process leaves only unused objects, and two may run at once without conditional writes, which not every store has.
For the same reason one URL takes one history: with two, `--epoch` would be a guess, and `--keep` on an empty new graph would delete the only copy of the old one.

Pieces of the log are stored in order, and say whether a base led up to them. That tells a piece that was lost from a gap that a slow store caused.

`object_store` does not sync the files of a folder, so we write those ourselves. Page checksums alone would not notice a file that changes under its name, so its last piece is stored only if the whole matches.

## Restoring

The command applies the log and sends the result as an import. The servers could apply it, but would then need a log and stored parts for a graph that does not exist yet. The price is a copy through a scratch folder.

A pin that is older than the base cannot be reached by applying writes, and no file can be taken back. Its partitions are written afresh from a view of the pin, keeping the order of each list. The catalog never knew the bookmarks of a past epoch, so that graph has none.

## Erasures

An erasure is a write, so applying the log hides its nodes. The restored catalog then lists the last one as pending, and the servers purge as usual.
For an earlier epoch, the command finds the later erasures by following each one's link to the one before, and repeats them. One that no piece of the log has gets only a warning, though a later base's files list its ids.

## A wrong guess: sealed files are stored once

On a tenth of H, on a busy machine, a day's log took 13 MB while one copy of the graph grew by 5 MB. The base after it took 207 MB more, of which 192 MB were sealed files: a third of the graph.
So sealed files were replaced in the minutes after the import. We have not found out which, or whether that recurs. The log alone is 2.6 times the growth, so the target of three is in doubt either way.
The restore ran at 79 MB/s and `--verify` at 537 MB/s. The restore writes each byte four times to the same disk, but it has not been profiled.
