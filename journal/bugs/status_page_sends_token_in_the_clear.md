# The status page sent its token in the clear

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** Over `http://`, the page of a cluster with keys asked for the token and sent it.

**Cause.** The page's files were served without TLS, and its script did not look at the scheme.

**Fix.** With keys, a request for the page without TLS is redirected to HTTPS. The script also asks for, keeps and sends a token only over HTTPS.

**Test.** python/tests/regressions/test_security.py::test_with_keys_the_status_page_is_served_only_over_tls and test_the_status_page_sends_its_token_only_over_tls. Before, the page came with 200, and the script sent the token.

**Cost.** None.

**Review.** An independent review asked for the page without TLS under twelve spellings of its paths, and over HTTP/2. Each request was redirected or refused.
