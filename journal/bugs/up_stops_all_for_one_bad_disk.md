# `shoal up` killed every server because one was not ready

**Status:** fixed

**Found by.** The independent review of 3343da7.

**How it showed.** One of five servers had a read-only disk. `shoal up` waited two minutes, and then killed the other four, which were serving.

**Cause.** On any failure `up` stopped all the servers that it had started.

**Fix.** `up` starts every server that it can, and leaves them running. It exits with 1, says how many are ready, and names one that is not. Only a new cluster
in which no server got ready is stopped again.

**Test.** crates/cli/tests/up.rs::up_names_a_server_that_cannot_start_and_leaves_the_others_running. Without the fix no server is left. It uses a server that
stops, since one that hangs takes two minutes to reach the same code.

**Cost.** After one server has stopped, `up` waits up to 15 s for the others before it reports that.

**Review.** An independent review put a file in place of a data folder, after two of five servers had been removed. `shoal up` named the server after 15 s and left the others
running. They cannot serve then, since a catalog of three needs all its members to start. The removed servers cannot learn of their removal either, so the error counts them.
