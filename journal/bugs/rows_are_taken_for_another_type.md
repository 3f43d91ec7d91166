# A writer's rows were stored as another type

**Status:** fixed

**Found by.** A tester of types and groups.

**How it showed.** A float16 group was dropped and added again as bfloat16. A writer that had connected before then wrote `[1, 2]`, which was acknowledged and read as `[0.0078, 2]`. A running ingest likewise filled the wrong columns.

**Cause.** A write held only a group's name and its bytes, and the gateway compared only their number.

**Fix.** Python and `shoal ingest` say which tables they encoded the rows for. The gateway refuses the write if the name now has another type or other columns, unless its key was committed before. Python then encodes the rows anew. At first it only raised, and a test under faults found a writer that was stuck because a column had got a name. A gRPC or Rust caller that does not set `encoded_for` [is refused](../feature-groups.md#a-group-that-is-replaced) wherever it could be mistaken.

**Test.** `python/tests/regressions/test_groups.py`: `test_rows_are_never_taken_for_another_type`. It fails without the fix.

**Cost.** A few bytes for each group in a write.
