# A name with several addresses reached only the first

**Status:** fixed

**Found by.** An independent review.

**How it showed.** Kubernetes gives clients one name for all pods. With the first of them down, no client could connect.

**Cause.** The look-up kept one address.

**Fix.** It keeps all. A client that looks for the cluster asks each, and a gRPC connection tries up to four, beginning at another each time.

**Test.** `regressions/test_overload.py::test_a_name_reaches_any_of_its_servers`.

**Cost.** A gRPC connection divides its second for connecting among those addresses.
