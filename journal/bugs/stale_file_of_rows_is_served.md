# A file of rows from a lost history was served

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** A file of the lost history, with the same name and length, was put in a replica's folder. Its rows were served until the scrub reached it.

**Cause.** A row's checksum covers the file's name, names were used again after a restore, and files of rows are not read whole at a start.

**Fix.** The lowest 26 bits of a file's serial number are now a hash of all the rows that the replica has saved, so the name differs and the rows' checksums
fail. Replicas that save the same rows in the same steps still choose the same names. Files of written rows with the earlier kind of name are checked whole when
a replica is opened. Checking all of them whole would have been simpler, but makes every start read all written rows.

**Test.** `crates/graph/tests/graph/damage.rs::a_file_of_rows_from_another_history_is_damage`. Without the fix the replica opens.
`upkeep.rs::a_full_disk_fails_a_compaction_and_nothing_else` had three names written out, and now learns them from a trial run.

**Cost.** Serial numbers are longer. The format is as it was, and the earlier release reads these folders. After an upgrade, a start reads the `versions` files
of the earlier release whole, until compaction has replaced them. An old server that has copied a new one's checkpoint only counts on from its serial numbers, so the
files that it writes before it is upgraded are covered by the scrub alone.

**Review.** An independent review played the script again, and repaired replicas between servers of both releases under writes. It found nothing. The changed
test still fills the disk at the same four files, and demands the same of each. A whole folder of a lost history, put back by hand with its manifest, would
still not have been noticed, until [a later fix](replica_of_a_lost_history_is_served.md).
