# The guide's scorer and trainer could not start after a type was added

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The saved model no longer loaded, and training failed too.

**Cause.** The model was built from all of the graph's types, but a list of fanouts samples only the imported ones.

**Fix.** The model names its types.

**Test.** `regressions/test_programs_of_the_manual.py`: `test_the_guides_programs_go_on_after_a_killed_server_an_idle_feed_and_new_types`.

**Cost.** None.
