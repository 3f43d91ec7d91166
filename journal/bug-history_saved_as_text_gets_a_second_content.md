# A history that was saved as text does not protect an epoch from disk images
**Status:** open. No fix keeps all three of the premises below, and giving up the second has not been tried.

**How it showed.** A job saved a result's `epoch` and `history` as JSON. All disks were put back from images, nobody ran `shoal restore`, and other writes followed.
`snapshot(epoch, history=history)` then gave another row. `str` and `torch.save` lose the mark too. `history.mark`, `pickle` and a loader's state are [safe](bug-epoch_gets_a_second_content.md).

**Cause.** Servers cannot tell images from a restart, and the name must outlast a restart. So both runs have the same name, and give the same number to their next epoch.

**Fix.** None can keep all three of these, which the documents of 3343da7 already made:

1. The text of `history` stays the same through restarts and failovers (docs/restoring.md).
2. A write makes the next epoch (docs/glossary.md).
3. `snapshot(epoch, history=history)` reads a retained epoch of the present history, also after a restart.

Take a stopped cluster at epoch *e* of the history *H*, and an image of its disks. In one world it starts, and job B writes a row. In the other it starts, job A writes another row, the image goes back,
it starts again, and B writes its row. By 1 and 2, both jobs are told (*H*, *e* + 1). Afterwards the disks of the two worlds can be the same, byte for byte, and no client need have survived. Now a new process asks for (*H*, *e* + 1).
In the first world it is B, and by 3 must get B's row. In the second it may be A, which must not. The request and all that Shoal can read are the same in both, so one of the two is wronged.

Giving up 1 was tried: the text named the leader, as the mark does, and `==` compared only the name. The script then passed. But two acknowledgements on either side of a plain restart were saved as
`f385….0.ddff….2` and `f385….1.5f6d….3`, and neither equals the `history` of `shoal status` or of gRPC. Every job that compares saved histories would take each failover for a restore, in order to protect
those whose operator skips `shoal restore`. It was undone. Giving up 3, by refusing a bare name, would refuse every history that has been saved so far. Giving up 2, by letting each leader skip a random number of epochs,
would change the log, the replicas and every count of epochs, and was not tried. What a batch carries does name its leader: that is [`history.mark`](bug-epoch_gets_a_second_content.md).

**Test.** `python/tests/known_bugs/2-wrong-answers/history_saved_as_text_gets_a_second_content.py`, which is expected to fail.

**Cost.** None.

**Review.** An independent review wrote the script. Another checked the argument, and agrees: no fix keeps all three. The second is the weakest, since the glossary says only that writes make
"the next" epochs, and does not rule out gaps in so many words. So a fix with gaps is untried rather than impossible.
