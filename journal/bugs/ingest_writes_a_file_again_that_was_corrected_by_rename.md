# An ingest wrote a file again that was corrected and renamed into place

**Status:** fixed

**Found by.** A tester, in the fixes of the ingest.

**How it showed.** After `src` and `dst` of a finished file were swapped with `sed -i`, every payment was in the graph twice.

**Cause.** A guess from the inode and five hashes took the corrected file for a new one under the same name.

**Fix.** The guess is gone. Another file under a known name is new only if a run has found that name free. See [files by content](../files-by-content.md).

**Test.** `regressions/test_changing_folders.py`: `test_a_finished_file_that_is_corrected_throughout_is_refused`.

**Cost.** A producer that reuses a name before any run has found it free is refused, as in earlier releases, until the file gets another name.
