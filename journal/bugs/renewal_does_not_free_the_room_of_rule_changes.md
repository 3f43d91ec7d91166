# With hundreds of windowed relations, the rules cannot be changed 1,000 times

**Status:** open

**Found by.** A tester.

**How it showed.** With 400 relations, about the 220th change was refused, with an error about names of columns. A renewal did not help.

**Cause.** Each change keeps every relation's window in the schema, whose size is limited. A copy keeps one such record for each row step that is still in the window.

**What is left.** A record should hold only the windows that changed. Clients of formats 12 and 13 work out horizons from those records, so they would have to be refused such a graph. That was not built.

**Test.** `python/tests/known_bugs`, as an expected failure.
