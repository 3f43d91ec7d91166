# Loops of two or three batches were repeated in silence

**Status:** fixed

**Found by.** The ranks' fuzzer.

**How it showed.** After `set_epoch`, two such loops got the same batches. After a resume and one such loop, `set_epoch` with the same number gave only the rest of the pass.

**Cause.** Any loop of up to three batches was taken for a look.

**Fix.** Only a loop that asks for one batch is a look. After two or three, whatever depends on the loop's meaning raises. [The design](../ranks.md#what-no-loader-can-get-right) says which calls stay ambiguous.

**Test.** `test_course.py::test_a_brief_loop_is_not_taken_for_a_look`. The fuzzer now counts a repeated loop as wrong.

**Cost.** A script that looks at two or three batches after `set_epoch` must call it again.
