# An export whose tables were ingested by two commands lost its bookmarks

**Status:** fixed

**Found by.** A tester of the latest fixes.

**How it showed.** The nodes and the edges were ingested one after the other. The feed then wrote its edges again. A feed that was started too early was accepted too.

**Cause.** [The first fix](ingested_export_loses_its_bookmarks.md) set them only if one command had both tables.

**Fix.** They are set once the edges are in. Until then, an ingest of anything but an export is refused.

**Test.** `python/tests/regressions/test_renewals.py::test_an_export_that_is_ingested_table_by_table_brings_its_bookmarks`.

**Cost.** One look-up as an ingest into a graph that was imported empty begins.

**Review.** A tester who had not seen the fix tried both orders, one name for both commands, an export without edges and one with times. With the nodes first, an early
feed was refused and no record was written twice, but with times the edges are then late, which a warning says. With the edges first and `--create-missing`, a feed is
accepted before the nodes are in, and they then overwrite its rows.
