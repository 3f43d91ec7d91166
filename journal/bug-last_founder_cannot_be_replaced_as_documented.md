# The documented steps could not replace the last founder

**Status:** fixed in the steps and in the message. The old steps cannot work.

**Cause.** The new server knows only addresses that are gone, and the cluster has never heard of it. Neither can send the other a message.

**Fix.** The steps begin with `shoal server add`, after which the leader calls the new server. A server that has heard from nobody now says so and names that command, where it used to blame the catalog's majority.
Finding servers by broadcast would work only on one subnet, and could join the wrong cluster.

**Test.** `test_moving.py::test_every_founder_can_be_replaced_with_the_list_unchanged`. The script that found this leaves out `shoal server add`, and so still fails.
