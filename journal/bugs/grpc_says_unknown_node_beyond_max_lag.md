# gRPC said that a node was unknown beyond `max_lag`

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Without the catalog, a read with `max_lag=1` got `UNKNOWN_NODE` from a graph that was any number of seconds stale.

**Cause.** The limit was checked only on success.

**Fix.** It is checked before `UNKNOWN_NODE` too, for integers and for strings.

**Test.** `regressions/test_ways_to_a_batch.py`: `test_grpc_holds_an_unknown_node_to_max_lag`.

**Cost.** One more round trip for such a refusal, if the call has `max_lag`.
