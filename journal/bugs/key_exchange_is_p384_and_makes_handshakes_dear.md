# Connections exchanged keys with P-384

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A connection cost a server 1.9 ms of CPU, against 0.6 with X25519, which the manual promised.

**Cause.** The locked release of rustls lists P-384 first, and tonic took that list too.

**Fix.** Shoal names its own order, and makes the handshake of its gRPC channels itself.

**Test.** `regressions/test_overload.py::test_a_client_offers_x25519_first`, which fails at e7b97da6.

**Cost.** None. Servers still accept the other groups.
