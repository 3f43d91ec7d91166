# A saved epoch got a second content after all disks went back to images
**Status:** fixed. The bare name of a history [is now refused](history_saved_as_text_gets_a_second_content.md).

**Found by.** The independent review of 3343da7.

**How it showed.** All disks were put back from images, and other writes followed. `snapshot(epoch, history=batch.history)` then gave another row than the batch had.

**Cause.** Servers cannot tell images from a restart, so the history keeps its name. The catalog does record which leader committed each epoch, but only live clients checked that.

**Fix.** `history` is now a `shoal.History`: a string with the same text as before, whose `mark` also names the newest epoch that the client had seen and its leader. `connect` and `snapshot`
accept either, and check the mark against the catalog's record. That needs nothing from the disks, so it holds for true images too.

What is written to a file must be `history.mark`, and the documents say so.

**Test.** `python/tests/regressions/test_content.py::test_a_saved_epoch_that_a_disk_image_took_back_is_refused`, with acknowledgements, rows, batches and pins, each as an object and
through JSON. The old package has no mark, and gives the second content for a `history`. A run on a true image of a loop device refused the object and the mark, and answered the bare name.

**Cost.** Checking a mark takes one more round of calls, and so does `snapshot` of a pin. `history` is a subclass of `str`, which `yaml.safe_dump` refuses: give it `history.mark` or `str(history)`.
A mark from more than 1,024 leaders ago was checked by its name alone, until [a later fix](old_stamp_gets_a_second_content.md).

**Review.** An independent review found that the original script no longer imitates an image, since servers now notice its copy. The repository's test does. It made `pickle` keep the
mark, and put the mark into a loader's `state_dict()`: a loader that resumed after the images went back used to wait for the lost epoch, and fail. The test now covers both. Loading a state
costs two more reads. The review did not accept that the bare name is impossible to protect, which now has [a file of its own](history_saved_as_text_gets_a_second_content.md).
