# A list of feeds in doubt replaced a later one

**Status:** fixed

**Found by.** A tester.

**How it showed.** A slow link delivered an abandoned `set_feeds`.

**Cause.** As for [a late drop](drop_in_doubt_deletes_the_group_that_replaced_it.md).

**Fix.** The same.

**Test.** `catalog/tests/catalog/late_changes.rs`.

**Cost.** None.
