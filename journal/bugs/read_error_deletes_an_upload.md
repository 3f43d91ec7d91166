# An error in reading an upload's manifest deleted the upload

**Status:** fixed

**Found by.** A developer, by reading.

**How it showed.** It was found by reading, and confirmed by the test below. A second offer of a partition, during which the manifest could not be read, deleted
an upload that was installed and might have counted towards the import's commit.

**Cause.** `accept_offer` took any error for "not installed", and `Manifest::read` reported a failed read as damage.

**Fix.** A failed read is an I/O error, and the offer then fails and can be made again.

**Test.** `crates/server/tests/simulation/import.rs::an_installed_upload_outlives_an_offer_that_cannot_read_it`. Without the fix the import cannot be committed.

**Cost.** None.

**Review.** An independent review read the fix and ran its test, and found nothing. It tried no variant on real servers.
