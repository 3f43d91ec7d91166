# A history that was saved as text does not protect an epoch from disk images
**Status:** fixed. The last section says how. The rest is from when it was open.

**Found by.** An independent review of earlier fixes.

**How it showed.** A job saved a result's `epoch` and `history` as JSON. All disks were put back from images, nobody ran `shoal restore`, and other writes followed.
`snapshot(epoch, history=history)` then gave another row. `str` and `torch.save` lose the mark too. `history.mark`, `pickle` and a loader's state are [safe](epoch_gets_a_second_content.md).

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
those whose operator skips `shoal restore`. It was undone. Giving up 3, by refusing a bare name, would refuse every history that has been saved so far. Giving up 2 is [described below](#skipping-epoch-numbers).

**Test.** `python/tests/known_bugs/2-wrong-answers/history_saved_as_text_gets_a_second_content.py`, which is expected to fail. It writes only once after the images go back, so a random gap makes it pass
without fixing the bug. To judge a fix with gaps, go on writing until the new epochs have passed the saved one.

**Cost.** None, since nothing was kept.

**Review.** An independent review wrote the script. Another checked the argument, and agrees that no fix keeps all three. The trials below have not been reviewed.

## Skipping epoch numbers

The prototype had about 100 lines. A leader that has seen no entry committed since its process began, as at a start of all servers, adds a command that skips numbers in every graph. The lineage records the gap as
a branch without epochs. The log finds its records by search instead of by subtraction, and mirrors accept any later epoch. Snapshots, reads and pins refuse a number in a gap. Replicas and caches were not changed.
It was not tied to a format version, and did not refuse a `min_epoch` in a gap. The trials ran on three real servers.

### A random gap

"2ⁿ" stands for a gap that is drawn evenly from 2ⁿ⁻¹ up to 2ⁿ.

**A gap of 2²⁴ breaks little.** The script passed. After two plain restarts the earlier epoch read the same, also for a client of 3343da7. The audit's scenarios `undeclared` and `restores-three` found nothing wrong, nor did an independent
recorder (five servers, 50,000 edges a second, two losses of all power). Of 57 Python tests of histories and restores, five failed, all because they expect a particular number after a restart. The Rust tests were not run.

**But numbers are still given twice.** The lost run and the new one start from the same bytes, so they draw their gaps alike. At least half the time, whatever the distribution, the new gap is no larger than the lost one. The new run then counts up through the lost numbers,
unless another gap comes first.

| images of | gap | trials | the saved epoch, asked for by the bare name |
| --- | --- | --- | --- |
| stopped servers | 2¹² | 30 | 15 were refused as skipped. In 15 the new run began below it, was written up to it, and **gave the second content**. |
| stopped servers | 2²⁴ | 30 | 16 were refused as skipped. In 14 the new run began below it, by 147,122 to 8,133,858, and it was refused as not yet made. They were not written up to it, which takes from an hour to 2.4 days at 40 epochs a second. |
| running servers | 2²⁴ | 10 | All were refused as skipped. That holds if the lost run had no gap of its own, and made fewer than 2²³ epochs. |

**A gap that would never be crossed does not fit.** A year at 40 epochs a second is 1.3 billion, or about 2³⁰. For one chance in a million of reaching a lost number in a year, a gap must be about 2⁵¹. These trials had plain restarts of all servers, and no image:

| gap | what broke |
| --- | --- |
| 2³⁰ | Nothing in two restarts. |
| 2³³ | The epoch before the restart raised `EpochExpired` 13 s after it was replaced, with a retention of ten minutes. Stripes store differences between epochs in 32 bits (`MOST_KEPT_EPOCHS`). The independent recorder, which holds epochs in 32 bits, stopped with an `OverflowError`. |
| 2³⁸ | The same expiry. After the fifth restart a write was acknowledged in epoch 1,228,889,848,820 and could not be read, and the replicas halted. A row's version has 40 bits for its epoch (`Stamp::MAX_EPOCH`). |
| 2⁴¹ | The first write after the first restart was acknowledged and could not be read. |

Within 40 bits, a graph that is to survive a thousand cold starts can have gaps of about 2³⁰, and a year of writes crosses those.

### A gap up to the time of day

The catalog makes at most 125 epochs a second. So in the second variant, a cold start goes on from 128 times the seconds since a fixed origin, which is above every number that a lost run can have used. The prototype was given the origin by a setting, and a wrong clock was imitated by moving it.

| the clock at the restart | result |
| --- | --- |
| right | The saved epoch was refused in all 15 trials, ten with images of stopped servers and five of running ones. Plain restarts, a client of 3343da7 and the recorder showed nothing wrong. |
| put back with the images | The second content was given in all 10 trials. |
| ten years ahead, with no image | The next epoch was 40,320,000,528, and the one before it expired after 13 s. |

A limit on the gap should cure the last row, and would leave older images unprotected. But docs/faults.md promises that no decision reads the time of day, and this variant would make "one content for ever" depend on it.

### What is left

Neither attempt ran out of time. No fix is known that keeps every promise. Two could be built if something else is given up:

- **The gap up to the time of day, with a limit.** It is small, and closes the hole while clocks are right. It gives up the promise about the time of day.
- **Random gaps of 2⁵¹ or more.** This was not built. It makes a second content unlikely rather than impossible. It needs wider epochs in the files of rows and lists and in the cache (39 bits), or else public numbers that differ from the stored ones,
  which clients of 3343da7 would not translate. Programs that hold an epoch in 32 bits would break at the first restart, and those that read JSON numbers as doubles after a few.

A small random gap would protect recent images of running servers, and for other images would put off the wrong answer or avoid it by luck. It was not kept, because it changes the numbering at every cold start and leaves the bug.

## The fix

`history=` refuses a bare name. Results also have a `stamp`, one string with the epoch and the mark, so that there is no second value to forget. Both are tested in `test_history.py`.
