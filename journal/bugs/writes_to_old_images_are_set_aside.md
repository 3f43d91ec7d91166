# Writes that old images take before the other servers return are set aside

**Status:** fixed. The last section says how. The rest is from when it was open.

**Found by.** A developer, while fixing a related bug.

**How it showed.** A cluster had grown from one server to three. The first disk was put back from an image of before that, and its server was started alone. It
acknowledged a write. When the other two returned, it [gave way to them](old_images_of_a_grown_cluster_overrule_the_majority.md), and the write was only in its folder
`lost-*`.

**Cause.** The image is the whole of a cluster of one server, byte for byte.

**Fix.** None is possible. Until another server calls, everything that this one can observe is the same as after a plain restart of a cluster that never grew, and that
must take writes. Both sides then have acknowledged writes under the same epoch numbers, so one history cannot hold both. The files are kept.

**Test.** `python/tests/known_bugs/1-lost-data/writes_to_old_images_are_set_aside.py`, which is expected to fail.

**Cost.** None.

**Review.** A tester reran the case, read the argument, and agrees that the lone server must take the write, and that no fix is possible once both sides have taken
writes. But in the test the other two take none after the image, so there the argument does not apply. They could give way without losing a write, as a restore that has
taken no write does, and that was not tried.

## The fix

The reviewer was right. [The side without writes gives way, and if both have some, both stop](../forks.md). `test_old_images.py` has both cases.
