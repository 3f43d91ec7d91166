# A history that was saved as text does not protect an epoch from disk images
**Status:** open

**How it showed.** A job saved a result's `epoch` and `history` as JSON. All disks were put back from images, nobody ran `shoal restore`, and other writes followed.
`snapshot(epoch, history=history)` then gave another row. `str` and `torch.save` lose the mark too. `history.mark`, `pickle` and a loader's state are [safe](bug-epoch_gets_a_second_content.md).

**Cause.** Servers cannot tell images from a restart, and the name must outlast a restart. So both runs have the same name, and give the same number to their next epoch.

**Fix.** None is possible while the text stays the same through restarts and each epoch's number follows the last, since the two runs then give the job the same two values.
Either could be given up, and neither was tried. With the mark as its text, two saved histories would differ after a failover, which is promised not to happen. Or each leader
could begin its epochs at a number taken from the time of day, which an image does not put back. That would change the log, the replicas and every count of epochs, and would rely on clocks.
`torch.save` could keep the mark only in a class of Shoal's, and `torch.load` would then refuse the whole checkpoint by default.

**Test.** `python/tests/known_bugs/2-wrong-answers/history_saved_as_text_gets_a_second_content.py`, which is expected to fail.

**Cost.** None.

**Review.** An independent review wrote this file and its script.
