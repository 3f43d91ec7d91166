# gRPC's `Sample` failed while one type lacked its `x`

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Every `Sample` without `features` failed while a type's `x` was hidden, after it was dropped, and on pins from before it.

**Cause.** It asked for the `x` of every type that had ever had one.

**Fix.** It takes the types that have one in the epoch, as Python does.

**Test.** `regressions/test_ways_to_a_batch.py`: `test_grpc_gives_the_x_of_the_types_that_have_one_in_its_epoch`.

**Cost.** None.
