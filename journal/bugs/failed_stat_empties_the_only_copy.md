# A repair emptied a replica's file through its own hard link

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** An open failed, so the replica was rebuilt from hard links to its own files. A stat of one link then failed, and the file was created anew,
which emptied the original. A failed link left an empty file in its place for good.

**Cause.** `Path::exists` takes an error for an absence, and `File::create` truncates.

**Fix.** `replicas/staging.rs` never truncates. It creates a file only to append to it, returns every error other than "not found", and tries the link again at
each attempt for any file that is not complete. It also takes back the rename of a finished folder if that cannot be synced.

**Test.** `crates/server/tests/simulation/sweep.rs::any_call_may_fail_while_replicas_are_rebuilt_from_their_own_files` and
`python/tests/regressions/test_storage.py::test_a_second_failure_during_a_repair_spares_the_only_copy`. The second also covers the folder `mend/`, in which such
a rebuild now happens. Without the fix the replica never opens again.

**Cost.** None.

**Review.** An independent review confirmed that the script's second fault no longer lands, since it aims at `copy/`. Aimed at `mend/`, with a failed stat, with
a failed link and on a single server, the script still finds the graph whole. The repository's test counts both faults.
