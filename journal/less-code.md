# The source did not shrink

**The problem.** Format 11 was to leave `crates/*/src` under the 83,781 lines of 0a047371, the converter aside. It had about 88,000, and with types, readers and long histories it has 109,000.

| search | what it found |
| --- | --- |
| runs of six or more lines that stand twice | In the source, the longest that is the same to the letter has 11 lines. Nearly all are declarations of options or signatures. |
| public items whose names the product never uses | Seven, of a few lines each, and tests use them all. |
| dependencies that no code names | None. |
| code for older releases | What is left reads bookmarks, exports and folders that they stored. |

**One removal was tried, and given up.** No server sets `waits_on_copies` to false, and about 25 lines serve only that case. But Raft's simulation has no server to make the restore that follows such a wait, and relies on the group going on.
Without the option, a storm of one member waited for good (seed 19). The simulation would have to refound its group, in more lines than would be saved.

So the target is missed, and only dropping or redesigning features would meet it.
