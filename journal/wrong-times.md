# Wrong times are refused by default

**The problem.** The clock never goes back, so one wrong time did lasting harm, and a read in the wrong unit leaked the future. Each of these had only a warning, or nothing.

| what happened | now |
| --- | --- |
| A payment that was dated six days ahead kept to `--max-jump`, and made six days of payments late. | `--max-future`, in writes, imports, ingests and moves of the clock |
| One time in milliseconds among seconds left 2 of 102 edges in the window. | Integers have a default `--max-jump`. |
| An imported row of day 90 made an edge of day 6 late. | The clock starts at the last edge. The warning about such rows is gone. |
| `time_window=30 * 86400` meant 43 minutes on a graph in milliseconds. | A plain number is refused, unless it is 0. |
| An `input_time` in nanoseconds read the whole future. | A plain number must be within ten years of the graph's times. The client asks for the clock only if the imported times do not settle it. |
| `shoal clock --move-to` an earlier time exited with 0. | It fails. |
| A write rounded up a timestamp that was finer than the graph's unit. | It is refused. |

## Whose real time

Nothing else depends on the time of day, and a server whose clock jumps must not be noticed.

| option | why, or why not |
| --- | --- |
| The writer's | A writer with a wrong clock is the usual cause, and gRPC clients have no library of ours. |
| The catalog leader's | If its clock jumped back, every write would be refused. |
| **The gateway's, and before it refuses, the median of up to five servers'** | It costs nothing for a good write. A bad time passes only if the gateway's own clock is ahead too. |

A full graph's clock follows the writes that it refuses, so that old edges can leave. With the new default it stopped following a feed that was more than half a window ahead, and such a graph
stayed full. It now follows as far as it did, two windows, but only if the refused writes have advancing times. One write that is sent again and again still keeps to the limit.

Existing graphs get the new defaults when they are converted, but for an integer graph without a window: its imported span is not known, and a jump deletes nothing there.
A graph that was imported without edges has no clock yet, so its first integer time is not limited.

**Tests.** `python/tests/test_lateness.py`.
