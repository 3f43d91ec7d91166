# One server's refusal of a token ended the call

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** One of three servers started with an older list of tokens, and reads failed with `Unauthorized`.

**Cause.** The first refusal was taken for the cluster's. Connecting, writes, pins and an operator's commands did the same.

**Fix.** A refusal counts as that server's fault until a majority agrees: of a partition's replicas for a read, of the servers for a write, and of the given
addresses for connecting and for commands. An import still needs every server that it sends files to.

**Test.** `python/tests/regressions/test_one_faulty_server.py::test_every_call_succeeds_if_one_server_lacks_the_token`, which fails at 3343da7, and
`crates/scheduler/tests/stragglers.rs::only_a_majority_can_refuse_a_token`.

**Cost.** A bad token is refused after calls to a majority. If no majority answers, the error is `Unavailable`, and quotes the refusal.

**Review.** An independent review took the token from each of three servers in turn. Every call, the status and an export succeeded, but an import failed. It
now passes over such a server too, and the test covers it. The scheduler's test fails with only this fix taken out.
