# An ingest that an earlier release began goes on without `known_at`, in silence

**Status:** open

**Found by.** A tester.

**How it showed.** 28813b8f began a folder of edges of a relation without times, and stopped. This release wrote the rest without their `known_at`, as 28813b8f would have, but without its note that the column is left out.

**Cause.** A group that was begun unsorted must keep its order, and `sort` in `ingest/sorted.rs` also drops its times.

**Fix.** None was tried.

**Test.** `known_bugs/3-times-and-feeds/resumed_ingest_of_format_13_ignores_known_at.py`.

**Cost.** None.
