# A gRPC writer could not read a long refusal

**Status:** fixed

**Found by.** An independent review.

**How it showed.** With 45 relations, a stock client got `RESOURCE_EXHAUSTED` from its own library.

**Cause.** The message was in the trailers twice, at any length.

**Fix.** Every status cuts its plain message at 512 bytes, and the one in its details at 2 KiB.

**Test.** `a_long_refusal_fits_the_trailers_that_a_grpc_library_accepts`.

**Cost.** None.
