# The backup of a graph with many named features could not be imported

**Status:** fixed

**Found by.** An independent review.

**How it showed.** The import ended with "this request may have 4096 bytes at most".

**Cause.** `Import/Begin` carries the schema, but was limited to 4 KiB, and a command of the catalog to 512 KiB.

**Fix.** Both have room for the largest schema. The importer checks the size before it reads the input, and from format 13 the catalog lets no schema grow past it.

**Test.** `regressions/test_whole_copies.py`: `test_the_largest_schema_is_copied`.

**Cost.** A schema takes at most 1,408 KiB. The test reaches the limit on names, which is a little lower. An import of 1,021 groups was copied once, and is too slow for CI.
