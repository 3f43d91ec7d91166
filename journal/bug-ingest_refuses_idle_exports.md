# An ingest refuses ordinary exports of a graph with `--drop-idle`

**Status:** open

**Found by.** The audit, five times, and `round_trips.rs`.

**How it showed.** Under load, nearly every such export has a node that a superseded row kept active, and `shoal ingest` refuses it. `shoal import` copies it rightly. `make audit` fails for this.

**Cause.** [The fix for copies that dropped nodes too soon](bug-copy_leaves_out_late_rows.md) refuses what no write can repeat.

**Fix.** None yet. A write needs a way to set a node's last activity.

**Test.** `round_trips.rs` now accepts the refusal, and compares a copy made without that column. The auditor judged this weaker than the test was.
