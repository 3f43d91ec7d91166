# A swap with a copy called `default` needed no proof

**Status:** fixed

**Found by.** A tester.

**How it showed.** The graph in service was called `payments`. Its copy was made with the command that the export prints, and so was called `default`. `shoal swap payments default` passed without `--force`, though the copy lacked a write and a pin. The name `payments` then refused every write. `shoal swap next next` was accepted too, and reopened a graph that had been swapped out.

**Cause.** The catalog took a graph called `default` for the one in service, whatever the order of the names and whichever graph was older.

**Fix.** The default name decides only if it is the older graph's, or is given first. Otherwise the first name is the one in service, as the manual says. Such a command used to mean the opposite, so unless `default` was imported from an export of the other graph, the swap needs the proof in both directions. To refuse the order altogether was no option, since then no command could have put such a copy into service. A name that is given twice is refused.

**Test.** `regressions/test_order_of_swaps.py`.

**Cost.** The catalog decides so from format level 3 on. A script that replaces `default` by an older graph must give `default` first.
