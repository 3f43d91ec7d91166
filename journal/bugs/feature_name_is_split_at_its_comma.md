# A feature's name was split at its comma

**Status:** fixed

**Found by.** An independent review.

**How it showed.** `features=["trade_Bars, pubs"]` was refused.

**Cause.** The list went through the command line, which split each name.

**Fix.** The command line takes `\,` for a comma. Python and the schema file escape each name in a list.

**Test.** `regressions/test_ordinary_tables.py`: `test_a_name_in_a_list_is_not_split_at_its_comma`.

**Cost.** `["a,b"]` is now one column.
