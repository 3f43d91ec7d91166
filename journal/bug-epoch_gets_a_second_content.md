# A saved epoch got a second content after all disks went back to images
**Status:** fixed for a result's `history` and for a saved `history.mark`; shown impossible for the bare name of a history

**How it showed.** All disks were put back from images, and other writes followed. `snapshot(epoch, history=batch.history)` then gave another row than the batch had.

**Cause.** Servers cannot tell images from a restart, so the history keeps its name. The catalog does record which leader committed each epoch, but only live clients checked that.

**Fix.** `history` is now a `shoal.History`: a string with the same text as before, whose `mark` also names the newest epoch that the client had seen and its leader. `connect` and `snapshot`
accept either, and check the mark against the catalog's record. That needs nothing from the disks, so it holds for true images too.

The bare name cannot be protected. Take servers that start from one state of their disks twice, the second time from an image. Both runs look like a restart, so both must keep the name,
and both number their next epoch alike. Putting the leader into the text would make saved names differ after every failover, which is promised not to happen. Starting each leader's epochs
at a random number would only make the clash rarer. So what is written to a file must be `history.mark`, and the documents say so. A pickled `History` becomes the bare name, because
`torch.load` refuses unknown classes.

**Test.** `python/tests/regressions/test_content.py::test_a_saved_epoch_that_a_disk_image_took_back_is_refused`, with acknowledgements, rows, batches and pins, each as an object and
through JSON. The old package has no mark, and gives the second content for a `history`. A run on a true image of a loop device refused the object and the mark, and answered the bare name.

**Cost.** Checking a mark takes one more round of calls, and so does `snapshot` of a pin. `history` is a subclass of `str`, which `yaml.safe_dump` refuses: give it `history.mark` or `str(history)`.
A mark from more than 1,024 leaders ago is checked by its name alone.

**Review.** Not yet reviewed.
