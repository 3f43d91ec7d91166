# Ranks that resumed near the end of a pass were refused in the next

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The loop after the resumed one raised that a pass had been left unfinished.

**Cause.** With three batches or fewer left, the resumed loop always counted as a look, even once it had ended.

**Fix.** Without `set_epoch`, a resumed loop that has run to its end is that pass.

**Test.** `test_course.py::test_a_resumed_loop_that_has_ended_is_followed_by_the_next_pass`.

**Cost.** A look into a resumed pass that has no batch left is the same call as that loop. Without `set_epoch` it now moves its rank on to the next pass, as it always did in one process.
