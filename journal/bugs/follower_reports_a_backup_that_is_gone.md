# A follower reported a backup that was gone

**Status:** fixed

**Found by.** A tester.

**How it showed.** The backup's folder was moved away under `--follow`. The command made it again and wrote only the log, and the status said that the backup was 2 s old. Nothing could be restored until the next day's base.

**Cause.** A follower remembered that it had a base, and never looked.

**Fix.** It lists the bases before it reports each piece of the log, and begins anew if there are none. Damage within a base is still found only by `--verify`.

**Test.** `test_backup_command.py`: `test_a_follower_whose_folder_is_moved_begins_anew`.

**Cost.** One listing every two seconds.
