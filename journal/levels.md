# Levels within format 15

**The problem.** The first release of format 15 (c32ce017) is in use, and later ones add things that it would misread. Essential tags make it refuse them, but a server that
refuses a part or a manifest is a lost replica. So a feature must wait until every server has it, and older programs must be kept out afterwards.

**The decision.** A second number beside the version, the *level*. `shoal upgrade` asks every running server for its level and its incarnation, and proposes `RaiseLevel` with those.
The catalog checks that they are the latest start of every server. Each graph notes the first epoch of each level, so replicas switch together and keep identical files.

| option (all reasoned about) | why not |
| --- | --- |
| The level in `Versions`, recorded at each start, as [format 15](format-15.md) planned | A member of level 0 drops the field when it forwards a start or saves a snapshot. After its upgrade it would hold another roster than its peers, and decide `Upgrade` differently. |
| The same under an essential tag | Members of level 0 could not read the first new server's start, so no rolling upgrade. A start does carry it once a level is in use, and in a new cluster. |
| A set of named features | Releases come in one order, so a set has no states that a number lacks. |
| Format 16 | The last release must talk to this one, and each format needs frozen folders for ever. |

**The price.** Every server must be up for the raise, where a version needs only each one's last start.

**One trap.** A program of level 0 reads only `version` in the folder's file of that name, and ignores other keys. It would open the folder, and take files with essential tags for damaged ones.
So above level 0 that key is 255, and the true version is beside the level.
