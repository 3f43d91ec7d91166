# The renewal's import failed on a graph with types

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Step 1 of docs/renewal.md exited with 1 on every graph with types.

**Cause.** The page had only the form for a plain graph.

**Fix.** It gives the form with `--schema` too.

**Test.** None of the page's sentence. The tests of exports import typed graphs in that form.

**Cost.** None.
