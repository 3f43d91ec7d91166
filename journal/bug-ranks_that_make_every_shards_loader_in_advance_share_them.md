# Ranks that make every shard's loader in advance share each shard

**Status:** open

**Found by.** A tester. It came with [the matching of loaders by what they hold](matching-loaders.md).

**How it showed.** A whole pass raised. A loop that stopped early got only part of its shard, in silence.

**Cause.** Equal loaders of different ranks share their seeds, though here they are used in different epochs.

**Fix.** None yet. `rank=0, world_size=1` avoids it.

**Test.** Its script in `python/tests/known_bugs`, as an expected failure.
