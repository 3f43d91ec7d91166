# Ranks that make and use the same loaders in different orders each take all seeds

**Status:** open

**Found by.** A tester.

**How it showed.** Two ranks went over two splits in opposite orders, making each loader as they came to it. Each took all seeds of both, with no error.

**Cause.** At each moment the ranks' loaders have different seeds, so they count as split by the script.

**Fix.** None is possible without refusing a sound script. Ranks that pass their parts round from one epoch to the next make exactly the same calls, and must each get all of their part. Those were refused at first, which a tester reported as a bug. We kept the case that worked in earlier releases.

**Test.** Its script in `python/tests/known_bugs`, as an expected failure.

**Cost.** None.
