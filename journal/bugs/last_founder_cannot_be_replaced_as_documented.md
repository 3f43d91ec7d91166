# The documented steps could not replace the last founder

**Status:** fixed in the steps and in the message. The old steps cannot work.

**Cause.** The new server knows only addresses that are gone, and the cluster has never heard of it. Neither can send the other a message.

**Fix.** The steps begin with `shoal server add`, after which the leader calls the new server. A server that has heard from nobody now says so and names that command, where it used to blame the catalog's majority.

The script waits for the new server to join before it runs any command. Until then that server has only an empty folder, its own address and three dead ones. So these are all the ways to make the script pass:

| way | why not |
| --- | --- |
| Servers announce themselves by broadcast or multicast. | Clouds drop both, and neither leaves a subnet. A restored copy of a cluster has the same list, so a new server could join that. |
| Servers meet through a socket or a file on their host. | It would pass the script, whose servers share a host, and help nobody who replaces a machine. |
| A living server answers at a removed founder's address. | That address belongs to a machine that is gone. |
| Either side tries the addresses near its own. | That is a scan of other people's ports. |
| The last founder refuses to stop. | A dead machine must be replaceable too. |

**Test.** `test_moving.py::test_every_founder_can_be_replaced_with_the_list_unchanged`. The script that found this leaves out `shoal server add`, and so still fails.
