# gRPC named an unknown string by its hash

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A refusal said that the graph had no node 6745117373371240160, which the caller had never seen and could not turn back into its string.

**Cause.** The error had room only for integers.

**Fix.** It carries the strings too. The message names them, and `Failure.names` has the first kilobyte of them.

**Test.** `regressions/test_ways_to_a_batch.py`: `test_grpc_names_unknown_strings_as_they_were_given`.

**Cost.** One more field in `Failure`. A string that has an id but no node, as one that has gone idle, is still named by that id.
