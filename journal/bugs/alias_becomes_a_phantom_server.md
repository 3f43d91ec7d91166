# Another name for a server became a second server

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** `shoal server add localhost:PORT` named a server that the roster had by its IP address. The new entry was given replicas that
nobody held, and one crash then stopped writes.

**Cause.** The leader's probe counted any answer from the cluster as a sign that the server at that address had started.

**Fix.** The probe names the address, and a server says that it has started only if that address is its own. So such an entry stays silent and gets
nothing. `shoal server add` also refuses an alias of a running server.

**Test.** python/tests/regressions/test_founding.py::test_another_name_for_a_server_does_not_become_a_second_server. Without the fix the alias is
accepted.

**Cost.** None.

**Review.** An independent review read the change and ran the original script again. It found nothing more. A leader of an earlier release still takes
an alias for a server.
