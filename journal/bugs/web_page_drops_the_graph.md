# A web page could drop the graph of a local cluster

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** A cross-site `text/plain` POST over HTTP/1.1, which any page can make a browser send, overwrote a row and dropped the graph.

**Cause.** The gRPC services answered any HTTP version and content type, and no page looked at its `Host`.

**Fix.** The guard demands a POST over HTTP/2 with gRPC's content type. On loopback without keys, the status and the metrics refuse a `Host` that a web site could own.

**Test.** python/tests/regressions/test_security.py::test_a_web_page_can_neither_change_nor_read_a_cluster_without_keys. Before, the POST was answered with 200.

**Cost.** A proxy that sends a public name to a loopback server without keys gets 403. So does a browser that reaches a server with `--insecure` under a name with dots that is not the server's own.

**Review.** An independent review tried other host names. None that a web site can have got through, but `localhost.` and `host.docker.internal`, by which Prometheus in a container reaches its host, were refused. They are now answered. A second review found that a web site could still read the status of a server with `--insecure` on another address. There the host is now checked for browsers alone, so that Prometheus can use any name (python/tests/regressions/test_security.py::test_a_web_page_cannot_read_an_insecure_server_but_prometheus_can).
