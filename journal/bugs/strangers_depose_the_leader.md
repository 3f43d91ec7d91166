# Requests for /ready stopped all writes

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** 1 MB of requests for `/ready`, with no token, made writes fail.

**Cause.** Each request built a whole report, on the threads that run Raft, and one connection could make 4,096 at once.

**Fix.** One thread, the door, serves every connection until it shows a token, TLS handshakes included. A stranger gets 32 KiB and 32 requests. The answer to `/ready` is kept for 50 ms. `/metrics` is built off Raft's threads, and costly calls take turns.

**Test.** python/tests/regressions/test_security.py::test_a_stranger_gets_few_answers_and_none_from_the_threads_of_raft. Before, one connection got thousands of answers.

**Cost.** `/ready` may be 50 ms old. A prober without a token must reconnect after 16 requests. All handshakes share one thread.

**Review.** An independent review flooded three servers, with and without TLS, with pipelined HTTP/1 requests, pings, settings, resets, endless headers and wrong tokens. A writer and two trainers had no failed call, and no connection got more than 16 answers to `/ready`. Eight kinds of connection that send a byte at a time were all closed within about ten seconds.
