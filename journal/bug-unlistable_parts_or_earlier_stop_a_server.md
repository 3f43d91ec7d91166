# A folder of parts or of earlier checkpoints that could not be listed kept its server from starting

**Status:** fixed

**Found by.** An independent review, by reading.

**How it showed.** With every listing of `parts/` or `earlier/` failing, the server waited for ever.

**Cause.** Opening a graph failed as a whole.

**Fix.** `parts/` is treated like a file of parts that cannot be read: it is tried again every second, and peers supply what is missing. New files get numbers far from any in use.

`earlier/` is left as it is, and tried again every five seconds. For the first minute the server reports no checkpoint, so the log stays for whatever the folder holds.
The server still waits for the folder if it may be needed at once: after a restore, when it may hold checkpoints of a lost history, or if a partition has no readable manifest of its own.

**What failed.** At first `earlier/` was renamed, unless a partition lacked a checkpoint. A tester showed that one passing error then took the only sound checkpoint
from a lone replica whose damage was found later. That was undone. The tester's script passes with the present fix.

**Test.** In `test_storage.py`, `test_a_server_starts_with_parts_that_cannot_be_listed` fails without the fix, and `test_the_parts_in_a_folder_that_could_not_be_listed_are_found_later` guards a lone server's writes.
`test_a_server_starts_with_earlier_checkpoints_that_cannot_be_listed` fails without it too. `test_a_server_that_cannot_list_a_folder_says_so_and_starts_once_it_can` now deletes a replica first, so that its server still has to wait.

**Cost.** Until it can list `earlier/`, a server keeps no new checkpoint there, as if its disk were short.
