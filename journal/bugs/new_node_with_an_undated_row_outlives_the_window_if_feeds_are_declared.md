# With feeds, a new node with an undated row outlives the window

**Status:** open

**Found by.** A tester.

**How it showed.** With `--drop-idle` and feeds, a write had edges at 10 and 50, and created a node by the first, with a row that had no time. The row got 10, but the node stayed until 50 had left the window.

**Cause.** A slower feed may yet create the node sooner, and the row then holds from 50. So `Part::date` counts the node as active at 50 in any case.

**What is left.** These options were weighed, and none was built.

| option | why not |
| --- | --- |
| Count it as active at 10. | If a slower feed creates it sooner, it is dropped while its row is in the window. That loses a row, and the bug only keeps one too long. |
| Do so if the clock has passed 10 at the commit. | The speed of feeds would then decide when the node goes. |
| Raise its activity when a slower feed creates it sooner. | This is the right fix. But the directory, in another partition, must drop the node in the same epoch, and stores neither creations nor rows. It would need a new table. |

**Test.** Its script in `python/tests/known_bugs/3-times-and-feeds`, as an expected failure.
