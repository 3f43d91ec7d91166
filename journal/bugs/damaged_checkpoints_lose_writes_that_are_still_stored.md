# Damage to the latest checkpoints lost a partition whose writes were all still stored

**Status:** fixed

**Found by.** An independent review of earlier fixes.

**How it showed.** An independent review had three replicas save different epochs, and flipped one bit on each, in its manifest or in a file that it had just
written. The partition never served again, though each server had a sound earlier checkpoint and the parts of every write since. A replica with a damaged
manifest also lent nothing, even if it had the only sound copy of a file of the import.

**Cause.** A repair knew only the latest checkpoints, and not those that are kept in `earlier/`.

**Fix.** If a server can neither mend nor copy, it mends an earlier checkpoint and follows the log from there. It first reads every part up to the epoch that it
gives up, and stays as it is if one is missing. The earlier checkpoints also supply sound files, and the manifest to lend by. Older damage is
[mended from parity](three_damaged_checkpoints_that_differ.md).

**Test.** In `crates/server/tests/simulation/repairs.rs`, `replicas_whose_latest_files_are_all_damaged_go_back_and_apply_the_writes_again` and
`a_replica_whose_manifest_is_damaged_still_lends_the_only_sound_copy_of_a_file`. Without the fix no replica opens. `a_replica_does_not_go_back_if_it_lacks_a_write_since`
guards the condition, `sweep.rs` fails each call on the way, and `python/tests/regressions/test_storage.py::test_replicas_whose_manifests_are_all_damaged_are_built_again` has real servers.

**Cost.** A repair that fails reads up to two minutes of stored parts at each attempt. There is one more kind of temporary folder, `back/`.

**Review.** An independent review read the conditions for going back, and found none that can drop a write. It ran no new case for this way of repair, beyond those of [splicing](three_destroyed_files_that_differ.md).
