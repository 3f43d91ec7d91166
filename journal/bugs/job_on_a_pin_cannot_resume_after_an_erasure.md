# A job could not resume after an erasure

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A loader with string seeds on a pin refused its own state once a seed had been erased. So did a loader of all nodes of the live graph, in mid-pass.

**Cause.** An erased string had no id, and the live graph's list had closed up, so the digests differed.

**Fix.** On a snapshot, an erased string gets the id that it had. A state says which erasures its list lacks, and the loader gives later ones their places back ([listings.md](../listings.md)).

**Test.** `regressions/test_loaders_and_erasures.py`: `test_a_job_with_strings_resumes_on_a_pin_after_an_erasure` and `test_a_live_loader_of_all_nodes_goes_on_and_resumes_after_erasures`.

**Cost.** A live loader of all nodes with a label or a time for each still refuses such a state, since those are given by position.
