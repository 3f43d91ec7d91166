# An interrupted restore keeps erased nodes

**Status:** open

**Found by.** A tester of backups, in three runs of three.

**How it showed.** `shoal restore --epoch` went back to before an erasure, and was ended as the graph appeared. The graph went on serving the erased node, and the command was refused when run again.

**Cause.** The command repeats the erasures only after the import's commit (`cli/src/backup.rs`).

**Fix.** None yet. The erasure belongs in the commit.

**Test.** None yet.
