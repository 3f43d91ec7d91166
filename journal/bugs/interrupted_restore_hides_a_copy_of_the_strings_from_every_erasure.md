# An interrupted restore hid a copy of the strings from every erasure

**Status:** fixed

**Found by.** A tester.

**How it showed.** A restore was stopped while it sent the string ids. No command listed anything of it, and `shoal drop trial --force` said that there was no such graph. A customer was then erased from the only listed graph, and the server kept the string for ever.

**Cause.** An import and a restore install the hidden table of strings before the graph has a name. Hidden tables were never listed, and a drop looked only for the graph.

**Fix.** `shoal graphs` shows such a table under its graph's name, as importing, and `shoal drop` of that name deletes it. An import without strings deletes one that was left under its name, which it would otherwise hide, and adopt with its first added type of strings.

**Test.** `regressions/test_stray_strings.py`.

**Cost.** A drop asks for the catalog's newest state first. The import's part needs format level 3.
