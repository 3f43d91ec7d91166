# A folder of parts or of earlier checkpoints that could not be listed kept its server from starting

**Status:** fixed for `parts/`, and open for `earlier/`

**Found by.** An independent review, by reading.

**How it showed.** With every listing of `parts/` or `earlier/` failing, the server waited for ever.

**Cause.** Opening a graph failed as a whole.

**Fix.** `parts/` is treated like a file of parts that cannot be read: it is tried again every second, and peers supply what is missing. New files get numbers far from any in use.

**What failed.** `earlier/` cannot be passed over, since it may hold checkpoints of a lost history. So it was renamed, unless a partition lacked a checkpoint. A tester showed that one passing error then took the only sound checkpoint
from a lone replica whose damage was found later. That was undone, and the server waits for the folder again.

A second attempt (8b9561db) left the folder as it was, started without it, and took it in once it could be listed. A tester kept a lone server with a damaged list from listing it for 70 s. The server then took the folder in, and dropped
its older checkpoints before the repair had looked at them, which lost acknowledged edges in four runs of four. That was undone too: a server that waits loses nothing.

**Test.** In `test_storage.py`, `test_a_server_starts_with_parts_that_cannot_be_listed` fails without the fix, and `test_the_parts_in_a_folder_that_could_not_be_listed_are_found_later` guards a lone server's writes.
`known_bugs/4-memory-and-disk/unlistable_earlier_checkpoints_stop_a_server.py` shows what is left.

**Cost.** None.
