# Ranks that make and use the same loaders in different orders each take all seeds

**Status:** open

**Found by.** A tester.

**How it showed.** Two ranks went over two splits in opposite orders, making each loader as they came to it. Each took all seeds of both, with no error.

**Cause.** At each moment the ranks' loaders have different seeds, so they count as split by the script.

**Fix.** None is possible without refusing a sound script. Ranks that pass their parts round from one epoch to the next make exactly the same calls, and must each get all of their part. Those were refused at first, which a tester reported as a bug. We kept the case that worked in earlier releases.

Raising at the first part that another rank has had whole, with the arguments that settle it, was built and undone. It stopped the repeat before any seed was taken twice. But a tester showed that it also stops ranks that shuffle their shards in each pass, and a sliding window in which rank `r` takes the day `t + r`. In the last case only some of the ranks raise.

**Test.** Its script in `python/tests/known_bugs`, as an expected failure.

**Cost.** None.
