# Did format 11 weaken the tests of the graph and the catalog?

**The problem.** Format 11 changed 39 files of tests in `crates/graph` and `crates/catalog`, and 37 tests lost their names. Nobody but their authors had read the changes.

**The review.** Someone who wrote none of them read the changed lines between 0a047371 and 84c61b27, the unit tests included. Of the deleted tests of salvage, only the names were read. No seed and no number of cases had changed.

## Weakened, and restored

| test | what it had lost |
| --- | --- |
| `random_histories` | Eight writes, six checkpoints, two full compactions and three checks at the end of each history. They had stood between the salvages, and went with them. |
| `a_write_that_a_copy_lacks_stops_a_swap…` | The forced swap, which no test of the catalog made any more. |

## Changed with the product

| test | change | verdict |
| --- | --- | --- |
| `a_very_long_history_is_owed_one_copy…` | It may be owed a sixth more than its versions take. | Looser, since pages have branches. A new assertion ties what is owed to what the index holds. |
| `compaction_goes_in_small_steps…` | It gives an order in the middle of a step, where it made a checkpoint. | The product promises less: a checkpoint now waits for the step. The limit on a step is the same. |
| `merging_only_what_is_overdue…` | The test merges, where `apply` did. | The limit is the same. That a server merges is no longer shown here. |
| `everything_goes_on_in_the_middle_of_a_compaction` | The list of checkpoints is not fixed. | As strict. We put the old line back, and it failed only because a step now saves before its first pause. The test asserts the same fact directly. |
| `the_index_gives_back_the_memory…` | 110 rewrites and not 70. | Stricter, since both limits are the same. |
| `opening_makes_each_page_once…`, `a_restart_takes_no_room…` | Smaller sizes. | Stricter. |
| the model of store and commit | Any server may give a receipt. | It has more states. |
| `a_search_finds_the_version_of_any_time…` | Replaced by a test of up to 600 versions. | Arrays that span two mappings no longer exist. `many_versions` reads a history of 200,000. |
| two tests of `births.rs` | Removed. | `races.rs` has the same cases for today's command. |

The other removed tests were of salvage, of doubling arrays, of presumed copies or of running beside older releases, all of which are gone.
