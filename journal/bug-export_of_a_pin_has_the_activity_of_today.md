# The export of an old pin gives each node today's last activity

**Status:** open

**Found by.** A tester.

**How it showed.** The restored graph kept idle nodes for nine windows too long.

**Cause.** A replica keeps only a node's latest activity, which exports now carry.

**Fix.** None has been tried. Capping it at the pin's latest time would bound the excess to one window.

**Test.** Its script in `python/tests/known_bugs`, as an expected failure.
