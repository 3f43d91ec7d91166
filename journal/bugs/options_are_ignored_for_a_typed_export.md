# Options were ignored for an export with types

**Status:** fixed

**Found by.** An independent review.

**How it showed.** `--window`, `--dtype`, `--weight`, `--name-bytes` and `--directed` had no effect, and the copy got the proof.

**Cause.** A table's own option wins over a shared one, and an export gives each table all of them.

**Fix.** In an export's `graph.toml` the command line wins. Options that choose columns are refused.

**Test.** `regressions/test_imports_that_would_change_data.py`: `test_the_command_line_wins_over_an_exports_tables`.

**Cost.** None.
