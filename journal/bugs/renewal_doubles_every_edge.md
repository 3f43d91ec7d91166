# A renewal doubled every edge of a feed

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** With the catalog away for ten seconds, an export printed an import without `--bookmarks`. The feed then began again at its first record.

**Cause.** The export gave up on the catalog after ten seconds, and treated unknown bookmarks as none.

**Fix.** It waits for `--patience`. If it still cannot record them, or exports an older epoch of a graph that has some, the printed command keeps `--bookmarks`.
The import then stops, and says what leaving the option out means.

A cluster at format version 8 cannot list bookmarks and cannot be renewed. Its export warns, and prints the command as before.

**Test.** `python/tests/regressions/test_backups.py`: `test_an_export_waits_for_the_catalog_to_list_the_bookmarks` and
`test_the_printed_import_stops_if_bookmarks_were_not_recorded`. Without the fix the graph has 99 edges too many, and the import succeeds.

**Cost.** An export of a cluster whose catalog is lost takes a minute longer. After such an export, or one with a reader's token, the operator must take
`--bookmarks` off the printed command.

**Review.** An independent review read the change and ran its test again, and found nothing. It wrote no variant of its own.
