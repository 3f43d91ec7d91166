# Format 15

**The problem.** Eight features need new fields, and are built side by side. A first version of six of them (76a730e9) and the release that
followed it both called their format 13. Six tags had two meanings: `NodesPart` 7 and 8, `ListsPart` 3, `ListChanges` 3, `NodeChanges` 6 and the reads' `Work` 13.
Git merged most of them without a conflict, because the lists of tags were on different lines or in hand-written encoders.

**The decision.** Each feature has a block of ten tags, which is the same in every message, enum and `.proto` file. `crates/protocol/src/version.rs` has the table.
No format up to 14 uses a tag above 160, and neither does 76a730e9. Code that is ported from there takes its feature's block, and none of its old tags.

Every new table is empty in old data, so no folder is converted.

**A feature that has not landed cannot be read by mistake.** The features of format 15 arrive in several releases. A reader skips unknown fields, so a release without removals
would open a folder that has them, and serve the removed edges. Tags from 1,000 to 1,999 are therefore *essential*: a reader that does not know one refuses the message.
A key takes two bytes for any tag from 16 to 2,047, so that costs nothing.

That makes a mixed cluster safe, but not available. A later feature of this format must also check, before it is first used, that every server on the roster has it.
`Versions` can say so in a new field, which earlier releases leave empty.

| option | why not |
| --- | --- |
| A list of every tag of every message, fixed in advance | *Reasoned about.* The fields of five features are not designed yet, so the list would be wrong in a day. Placeholders in the code would be stubs. |
| The next free tag, as before | It is how the six collisions came about. |
| A format for each feature | Each needs frozen folders, and an upgrade test for ever. |
| Refusing every unknown field | Clients one release behind could not read a map or a report that has gained a hint. |
