# The review's scripts on format 11

An independent review left 194 scripts, each of which shows one bug on real servers. They are not in the repository, which has an ordinary test for each. All were played once on format 11, with a debug build, on 32 cores
at a load of 100 to 550. 184 said that their bug is gone. This page is about the other ten.

A script that aims at a file's name can pass without testing anything. So we searched the scripts for such names. Those that damage a replica's file or stall its sync stop with an error if they find none, and none did.

## Scripts that cannot accept a right fix

| script | why | the test that is as strict |
| --- | --- | --- |
| `num_edges_counts_expired_edges` | It jumps by more than half the window, which is now refused. It passes when given `max_jump`. | `test_content.py::test_edges_that_left_the_window_are_not_counted` |
| `idle_string_ids_are_never_freed` | The same. With `max_jump` it passes, at 41 MiB of disk against 19 with integer ids. | `test_idle_strings.py` |
| `one_small_read_takes_gigabytes` | It speaks the old read protocol by hand, and is hung up on. | `test_security.py::test_a_small_read_cannot_ask_for_the_same_changes_again_and_again` |
| `strangers_evict_readers` | The same. | `test_security.py::test_strangers_do_not_take_the_places_of_readers` |
| `token_goes_to_an_unchecked_socket` | The same. | the four `test_security.py::test_no_token_goes_*` |
| `sequence_resent_across_an_upgrade_is_refused` | It runs two releases together. Programs from before format 11 are now refused. | `test_old_programs.py` |
| `last_founder_cannot_be_replaced_as_documented` | Its new server knows only dead addresses, and is known to nobody, so [no message can pass](bugs/last_founder_cannot_be_replaced_as_documented.md). It passes with today's documented step, `shoal server add`. | `test_moving.py::test_every_founder_can_be_replaced_with_the_list_unchanged` |

## Scripts that the machine's load decided, or may have

| script | first run | second run |
| --- | --- | --- |
| `many_partitions_stall_every_server` | no verdict in 420 s | It passed, in 248 s. No write of 384 failed, and the slowest took 0.6 s. |
| `long_log_keeps_servers_from_starting` | no verdict in 420 s | not made |
| `greetings_keep_the_catalog_down` | It failed: no write worked for 48 s. Its 192 servers are pinned to two cores, which other programs were using too. | no verdict, since its client could not connect before the fault, at a load of up to 830 |

The last two still need a run on an idle machine. Until then it is not known that their bugs have stayed fixed at that size. Their ordinary tests count messages and bytes, and not seconds.

## A second run, on a release build

All 197 were played unchanged on 84c61b27, which has types and readers, at a load of 30 to 230. 186 said that their bug is gone, `greetings_keep_the_catalog_down` and `many_partitions_stall_every_server` among them. We found no bug that has come back.

| scripts | result |
| --- | --- |
| six of the first table | As before. `sequence_resent_across_an_upgrade_is_refused` now passes, by the refusal of the old program. |
| three limits of the importer's memory and size | They have not been worked on. |
| `example_scorer_fails_on_new_account` | It gives a graph without types to the payments example, which now has them. `test_examples.py::test_the_scorer_takes_payments_of_new_accounts` plays the same case, and checks the score too. |
| `long_log_keeps_servers_from_starting` | No verdict, twice, and a third run was stopped. It needs 4,200 writes to 2,048 partitions within its time. A copy that stopped writing after 90 s made 1,642, and passed. That is too few to show the bug, so it still needs an idle machine. |

## CSV as people save it

126 variants of a table of nodes and a table of edges were imported, each differing in one way. 81 gave the same graph, and 40 were refused with the file, the line or column, and the cause, but for the empty table, which
names no file. Three had NaN or infinity put in, which was stored as given. One failed only in our own script's printing. One was taken silently: a last row `Total`, in a table with string ids, is a valid node.
