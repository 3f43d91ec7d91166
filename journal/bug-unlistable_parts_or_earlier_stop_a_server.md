# A folder of parts or of earlier checkpoints that could not be listed kept its server from starting

**Status:** fixed

**Found by.** An independent review, by reading.

**How it showed.** With every listing of `parts/` or `earlier/` failing, the server waited for ever.

**Cause.** Opening a graph failed as a whole.

**Fix.** `parts/` is treated like a file of parts that cannot be read: it is tried again every second, and peers supply what is missing. New files get numbers far from any in use.
`earlier/` is renamed, since it may hold checkpoints of a lost history. The server still waits if one of its partitions has no sound checkpoint, and so may need an earlier one.

**Test.** In `test_storage.py`, `test_a_server_starts_with_a_folder_that_cannot_be_listed` fails without the fix, and `test_the_parts_in_a_folder_that_could_not_be_listed_are_found_later` guards a lone server's writes.

**Cost.** For a minute, a restore cannot take that server's replicas back. The operator must delete the renamed folder, which the log names.
