# A kept iterator changed where a state resumed

**Status:** fixed

**Found by.** A model of one process under the fuzzer's scripts, each played with its iterators kept and dropped.

**How it showed.** A script kept the iterator of an earlier loop, and saved in the first three steps of the next. The state was that of the earlier loop, or of the start of another pass. 179 of 4,000 ordinary scripts got other batches for it.

**Cause.** A long loop that was still open was preferred to a short one, and the state was marked as sure.

**Fix.** A loop that has ended is left out whether or not its iterator lives. If both loops could go on, the resume raises, as the manual said. None of the scripts now differs.

**Test.** `test_course.py::test_a_kept_iterator_does_not_change_where_a_state_resumes`.

**Cost.** In one process, 287 of the 4,000 scripts raise, where 124 did. None of the new ones calls `set_epoch` before each pass.
