# A renewal swapped the integers of two colliding strings

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** After an export and import, one node's integer id named another node, and the feed was refused for good.

**Cause.** Of two strings with one hash, the first to arrive keeps it in a live graph, and the smaller in an import.

**Fix.** `export.json` lists the colliding strings in the order that gives each its id, including a holder that is no node. An import, with or without
`--empty`, gives them their ids first.

**Test.** `python/tests/regressions/test_backups.py`: `test_colliding_strings_keep_their_integers`. Without the fix the ids differ.

**Cost.** `export.json` has a new field, and must stay beside the tables.

**Review.** An independent review read the change and ran its test again, and found nothing. It wrote no variant of its own.
