# Two exports to one folder left a partial backup

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** An export reported 2 million edges, and its files held 1.1 million.

**Cause.** A second export deleted the unfinished files of the first.

**Fix.** An export locks its folder (`cli/src/export/folder.rs`). An import or ingest of a folder `nodes` or `edges` compares its rows with the counts in the
`export.json` beside it, which also covers a file system without locks and a copy that lost a file.

**Test.** `python/tests/regressions/test_backups.py`: `test_a_second_export_leaves_the_folder_of_a_running_one_alone` and
`test_an_export_that_has_lost_a_file_is_refused`. Without the fix the second export and the import succeed.

**Cost.** Whoever changes an export's tables on purpose must correct the counts.

**Review.** An independent review read the lock and the renames, and found nothing there. But the check of the counts refused valid tables beside another program's `export.json`.
Such a file is now ignored (`test_input_values.py::test_another_programs_export_json_is_ignored`).
