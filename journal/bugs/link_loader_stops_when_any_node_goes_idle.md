# A link loader stopped when any node went idle

**Status:** fixed

**Found by.** A tester.

**How it showed.** With `--drop-idle`, a batch raised `UnknownNode` for a negative that the script had never named.

**Cause.** The default negatives are listed once, and were looked up again only with `skip_unknown`.

**Fix.** A default negative that has gone is drawn again. A pair or a negative that the script named still raises.
Our first fix took such nodes out of the list, as `skip_unknown` did. That changes the whole draw, which then meets other idle nodes, and the test used up its 100 attempts. Now only the missing negatives are
replaced, also with `skip_unknown`, and the whole list is looked up again after ten failures of one batch.

**Test.** `regressions/test_changing_nodes.py::test_default_negatives_that_have_gone_idle_are_drawn_again`.

**Cost.** A batch that meets an idle negative is fetched again, and the loader remembers that id.
