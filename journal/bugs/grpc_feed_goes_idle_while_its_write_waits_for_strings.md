# A gRPC feed went idle while its write waited for strings

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Two servers paused for longer than `idle_after`. The clock passed a feed whose write was being looked up, and its records were late for good.

**Cause.** Only the gateway told the catalog that the feed was waiting, and the look-up came before it.

**Fix.** The feed counts as waiting for the whole call.

**Test.** `test_strings.py::test_a_grpc_feed_does_not_go_idle_while_its_strings_are_looked_up`.

**Cost.** None.
