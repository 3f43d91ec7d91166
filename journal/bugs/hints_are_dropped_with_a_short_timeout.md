# Hints were dropped for good when a look-up was slow

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** With a timeout of 0.1 s on a busy cluster, acknowledged nodes were not beside their hints.

**Cause.** The look-up had a quarter of the write's time, and any failure dropped all the hints. A hint to a node that had just been created could also be
missed by a replica that was behind.

**Fix.** A hint is given up only if all replicas that could answer for it are down, or have been silent for two seconds and half of the time. Only such hints
are dropped. A hint that is not found is looked up again at the newest epoch.

**Test.** `python/tests/regressions/test_one_faulty_server.py::test_a_hint_is_followed_however_short_the_timeout`, which fails at 3343da7.

**Cost.** A write whose time runs out during the look-up is refused, with nothing written. A hint that names no node costs one more round trip to the catalog.

**Review.** An independent review ran the original script again and read the change. By that reading, a write with a timeout under two seconds is now refused if
every replica that could answer for its hint has just gone silent. It did not try that.
