# An old snapshot goes on answering after all disks went back to images

**Status:** open

**How it showed.** In the audit's `restores` with seed 2161, all disks went back to images with no `shoal restore`. One call of an old client's snapshot was answered, where [restoring.md](../docs/restoring.md) says that
every call fails. Its epoch was from before the images, so both histories hold it, and its bytes were right. 3343da7 does the same. The audit counts it as wrong, so `make audit` can end with status 1.

**Cause.** Not confirmed. It showed only when the lost history had the higher Raft terms. The client's live reads then raise `Unavailable`, so it seems to take the servers for laggards, and not for another history.

**Fix.** None was tried.

**Test.** `python/tests/known_bugs/2-wrong-answers/old_snapshot_answers_after_an_image.py`, which is expected to fail.

**Cost.** None.

**Review.** Not yet reviewed.
