# Converting the catalog of an old folder

**The problem.** Folders of formats 8 to 10 must open, and no other code may know of those formats. Servers convert alone, and may have been killed under load. So members' snapshots end at different entries,
their logs have tails that may or may not be committed, and one of them may be converted weeks later. All must end in the same state, and a write that was acknowledged may be only in those tails.

| option, on paper | why not |
| --- | --- |
| Translate each old command to a new one. | The new catalog decides differently, for example about times and swaps. A member that replays a command would differ from one that has it in its snapshot, and might refuse an acknowledged write. |
| Apply the whole log, tail included, and keep only a snapshot. | Raft takes a snapshot for committed. A late member with a longer tail could never be corrected. |
| Drop the tail. | A leader acknowledges before any disk records that the entry is committed. |
| Let the members first agree on one log. | That is a second consensus protocol, which is used once. |
| Keep old entries, and run the old state machine until the first new one. | It is exact, but the member and the restore would both have to know of old formats. |
| **Let each entry of the tail state its result.** | |

**The decision.** `crates/convert` has a frozen copy of the old state machine. It applies the committed entries, and their state becomes the new snapshot. Each later entry keeps its term and index,
and becomes one order, `Become`, which holds the catalogs after that entry, without the records, keys, bookmarks and layouts that did not change. The state after an entry is thus a function of the old log up to there, whoever computed it.
Raft settles the tails as it would have. Today's catalog has about 70 lines for this. The converter applies its own entries with today's catalog, and stops before it changes anything if the states differ.

What served only calls under way is left out: announced nodes, claims, withdrawals and reports of checkpoints. No old server can reach a new one, so nothing can commit those calls.

**Crashes.** New files are made beside the old ones. A plan is synced, then `version` is replaced, and then the plan's renames are made. Until `version` changes, the old release can run on the folder.

**Damage.** A flipped bit is mended. A log with worse damage is not converted, and the server says what to do. Treating it as lost would be right for one member. But if a majority is damaged, only the old release can piece the logs together, and it would refuse the converted folders.

## How it was checked

- For each format, 75 members with different snapshots and committed entries of one log reach the same bytes. The log has refused writes, pins, bookmarks, elections and cuts, and in format 10 gaps.
- Each of the 950 or so file operations of a real folder's conversion fails in turn with a full disk, and in turn ends the process. The folder is then either whole and old, or committed, and a second run gives the same files. A loss of power is not simulated.
- Five servers of each old release are killed under eight writers. One of them died earlier, and is converted after the others have taken new writes. Every key gives its first epoch again.

The second check found that the checksums of pages, which are added after the renames, were never added if that step was interrupted. The plan now stays, under another name, until they are there.

## Limits

- A restore can take back the log's last minute if its parts are lost. It cannot take back entries from before the conversion.
- An uncommitted entry whose result is over 2 MiB stops the conversion, with the advice to let the old release commit it. That needs a change of the roster with tens of thousands of partitions, or the thinning of a very long log.
