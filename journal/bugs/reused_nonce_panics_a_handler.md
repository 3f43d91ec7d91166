# One nonce in two kinds of call made a handler panic

**Status:** fixed

**Found by.** A tester.

**How it showed.** The server lived on, and the call got no clear error.

**Cause.** The catalog gives a nonce its first answer, which the handler took for impossible.

**Fix.** It is refused as an invalid argument.

**Test.** `regressions/test_security.py::test_a_nonce_of_another_kind_of_call_is_refused`.
