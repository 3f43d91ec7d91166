# Counting waited for a paused server

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** On a graph with a window, `num_nodes`, `num_edges` and `pins` failed with a timeout of a second while one server was paused.

**Cause.** The count waited a second for every server's report, and `pins` counted too.

**Fix.** The count ends as soon as one replica of each partition has reported the epoch. `pins` asks only the catalog.

**Test.** `python/tests/regressions/test_one_faulty_server.py::test_counts_and_pins_do_not_wait_for_a_paused_server`. Without the fix each call takes a second.

**Cost.** `DescribeRequest` has a new field, which older servers ignore.

**Review.** An independent review ran the original script again and read the change. It found nothing, and tried no variant.
