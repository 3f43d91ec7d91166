# The last checks of format 14

After the fixes we ran the checks that CI leaves out. [The audit](audit.md#a-run-at-format-14) and [the cost](cost-of-fixes.md) have entries of their own.

## Planted bugs

`make planted` caught ten of its 13 bugs. The other three patches had gone stale, although all still applied:

| patch | what was wrong | now |
| --- | --- | --- |
| `retry-applied-twice` | It applied with fuzz in the wrong place, and did not compile. | Made again, and caught. |
| `biased-draw` | It changed only the draw from one list, and the check missed it. | It also changes the draw from 16 lists at once, and is caught. A property test keeps the two equal. |
| `row-from-next-step` | We had moved it to a branch that only doubtful sealed rows take. Five seeds missed it. | It changes the search of unsealed rows, and is caught. |

So those short checks do not guard the two paths that the stale patches changed.

## The review's scripts

Groups 1 to 3, 5 to 8 and 14 ran at 4293aaee, and 188 of their 190 scripts said ok. Groups 10 to 13 said ok on later builds. Two reached no verdict on eight cores:
`greetings_keep_the_catalog_down`, beside other scripts, and `long_log_keeps_servers_from_starting`, twice, which cannot make its writes in time.

## A tester's record

Eleven runs at b3517699 checked about 77,000 answers. No acknowledged write was lost. Three runs had answers with extra nodes, and all seven nodes that were traced are [one open bug](bugs/new_node_with_an_undated_row_outlives_the_window_if_feeds_are_declared.md).
Six runs on overloaded cores missed deadlines, and the other five missed none.

## A handshake that failed once

In one run of CI, a server closed one of the 100 connections of `test_bodies_that_come_a_byte_at_a_time_hold_little_memory` during its TLS handshake. Twelve repeats passed, and the cause is not proved.
There was no reset, so the server probably closed it before the greeting came, as it does after ten seconds. The test read the certificate from disk between connecting and greeting, and now does so beforehand.

## What fixing cost in new bugs

Testers read every group of fixes, and most of what they found came from the fixes themselves. Three were undone: [an idle feed in a copy](bugs/idle_feed_holds_back_the_clock_of_a_copy.md),
[ranks that use loaders in another order](bugs/ranks_that_use_shared_loaders_in_another_order_each_take_all_seeds.md) and [a folder that cannot be listed](bugs/unlistable_parts_or_earlier_stop_a_server.md).

## Leads that nobody followed

- A move back to a server that had just been drained stalled for two minutes on starved cores, and nothing was logged.
- The status says that all writes work while some wait for a slow feed.
- With `--drop-idle`, an `import_features` for all nodes may never succeed, since one that goes idle fails it.
- A loader once took a `Data` with the graph's degrees, other sources and no attributes of edges.
- Of two ingests of one export at once, one can exit with 1 at its end.
- After `shoal restore --keep` of a side in format 13, a folder from the other side stays in format 14.
- A member without a sound `snapshot` offers none of its parts if one of them cannot be read.
- No test on real servers shows that a timeout names a server that is still loading its rows. The first had a race, and was replaced by one of the client alone.
