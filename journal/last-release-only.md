# Only the last release talks to this one

**The problem.** Servers and clients of four formats could meet. The server asked in 15 places which format was in use, both sides had paths for what the other might lack, and CI built six earlier releases to try them.
Each new rule for times had to say what it did in formats 11, 12 and 13.

**The decision.** A program works in formats 14 and 15, and opens folders from 8 on. The catalog keeps all its gates, because it replays old logs. So does every reader of stored parts.

## Raising an old cluster

A server with no gates must never run in a cluster that uses format 13. So before it joins, it has the catalog raise the format to 14 (`server/src/raising.rs`).
The hard case is a cluster that runs the last release and never had `shoal upgrade`: its members must apply the raise too, and decide alike.

| option | why not |
| --- | --- |
| Refuse to start, and ask for `shoal upgrade` | *Reasoned about.* After a full stop of format 11 nothing could run that command, since the old release does not know format 14. |
| A start with a higher `oldest` raises the format | *Reasoned about.* The last release refuses that command, so its members and the new ones would diverge. |
| A new command | *Reasoned about.* Members of the last release cannot read it, and nothing says for certain that there are none: a member's record changes only once it has started. |
| `Upgrade` alone | It goes only as far as every server supported at its last start. One dead server would block the cluster for good, and if all had registered it would go to 15, with no way back. |
| **`Start` on behalf of each old server, and then `Upgrade`** | Chosen. Every release since format 11 applies both alike. |

A start makes a server count as heard, so one that does not answer is marked silent, and lost if it was. One that answers with a refusal is an older server that still runs, and the raise waits for it to stop.
`shoal status` shows a server that is away as supporting format 14, which keeps `shoal upgrade` from going to 15 without it.

A new client can still meet the last release in an old format. Its map shows formats 11 and 12, in which reads would go wrong without the deleted paths, so the client refuses those. Format 13 does not show in a map, and reads and writes work there as they did.
An import, a swap and a drop ask for the format, and refuse all three.

## Frozen folders in place of old programs

`python/tests/old_folders/stories.py` had each release of formats 11 to 14 write eight graphs: types, strings, groups that are added, filled and dropped, feeds with records ahead of the clock,
undated rows, ingested sequences, `--drop-idle`, changes of rules, sealed rows and lists, pins and exports. One server of three was killed early, and the others with writes that no checkpoint had.
Each cluster packs into 1.0 to 1.8 MB. The first recording had no sealed lists, since 20,000 edges a day were too few. Only a listing of the files showed that.

Two of the recorded answers were not kept by any later release, and 239b0ff6 gives the same as this one:

- Format 11 gave a neighbor its first row before that row's time. Of 4,131 single reads as of a time, 59 differed, and each that was looked at had zeros in place of such a row. Live batches never differ.
- Of the seven exports, five of format 11 and four of format 12 import as another graph than they were taken from. What those exports lack was not looked into again. All of formats 13 and 14 are whole.

For those, the expected answer is what 239b0ff6 makes of the folder. So is the state after the clock has passed all that waited.

**What is lost.** Servers know an unpacked folder for a copy, and begin a new history. So in CI only the last release's folders are upgraded in place. `make test-old-releases RELEASES=...` still does that for formats 8 to 10.
