# When two histories meet

## The problem

Four mechanisms answered "which history wins?": seniority, succession, recollection and claims. About 50 bugs were named for them, and each fix
had a new counterexample. With four of five disks put back to images, the fifth server set its log aside, and the cluster was healthy with 0 of 100
acknowledged rows. The cause is that a fork is symmetric. Whatever the real side can do after an image was taken, the image's side can do too, so every rule that counts
servers, voters or seconds has a mirror image in which it chooses wrongly.

## Options

| option | result |
| --- | --- |
| Another rule for who wins | Not tried again. Each earlier fix of that kind had left a sibling. |
| Always stop when two logs have parted | Rejected on paper. One stray image that took no write would stop a live cluster, and promise 8 says that it catches up. |
| Settle every meeting by an automatic restore | Rejected on paper. It is one procedure, but it restarts the side that was right and renames its history. |
| Ask only whose changes the other lacks | Chosen. |

## The design

The root catalog keeps the revision and leader of its last *change*: a write, import, pin, swap, drop, or a command that sets the clock or the feeds. A log that has that entry has all
earlier ones. So two look-ups give same, behind, ahead or forked (`catalog/src/histories.rs`). A restore continues the log, so the same test works across restores, and
the files `restore`, `restores`, `rejected`, `renounced` and `last-write` went, with the clocks that measured time since boot.

- **Every message about the catalog carries its sender's last eight leaders,** and one check in `Peers::unseal` refuses the other history. Before, Raft messages, feeds and reports each had their own check, and proposals had none.
- **A server without a seat** notes the last change that it saw in `catalog/seen`, at most five times a second.
- **Giving way** needs the other side to work, and at least half of the own members to be held and to have nothing more. The other side is asked again after that.
- **An operator's restore may give up writes,** since it prints where it goes on. That is proved to cover a late server's writes only if the restore reached most of that server's members, and they
  are still away. Both halves are needed: with only the record, members that go back to images from before the restore would give up later writes, and with only the present, one wiped disk would do it.
- **Two sides meet only if their rosters share a server.** Otherwise a backup that is tried out on retired machines would stop the live cluster.

## The model

`catalog/tests/catalog/histories.rs` drives the real `Side::rule` with stateright. Sides of one and one, two and two, and three and one servers have 46, 19,724 and 11,707 states.
It finds a lost write if the members are not held, and two sides that give way to each other if the other side is not asked again. With any number of meetings at once, two and two passed with 452,702 states, and three and one did not
end in six minutes, so the test allows one meeting for each side at a time. It has no restores, no changes of members and no disk that goes back a second time. Real servers cover those.

## Wrong guesses

- I expected the side that is ahead to elect a leader by itself. A restarted member must hear from the others, and an image that refused its messages was silent for ever. Ten tests hung. Such a server now counts like one that has lost its disk.
- A server that had given way joined its old side again, three times a second, since both have one cluster id. It now starts with the other side's trail as its note.
- "One has the other on its roster" left out the servers that had joined an image. Hence the shared server.
- A client that was given one side's address asked the whole roster, and took the highest revision. So an export could read the wrong side.

## Cost

| | before | after |
| --- | --- | --- |
| lines in `restore/`, `claims`, the fence, the hold, voters and the comparison | 3,267 | 2,680 |
| the same without their unit tests | 2,949 | 2,503 |

- A stray image that took one write stops the cluster until an operator chooses. So does a member that returns with a later write after a restore that reached at most half of the members. That includes an entry which was never acknowledged, since nobody can tell.
- A server that has stopped cannot serve an export after a restart, because starting needs the catalog.
- A server without a seat knows only what its note has. That can lack the last 0.2 s, and a folder that has just been converted from format 10 has none until it has joined once. It then joins any catalog of its cluster, as before.
- A cold start waits up to 30 s for addresses on `--cluster` that its folder has never heard of. That narrows the impossible case to lists that are as old as the image, and to servers that stay away for longer.
  A wait without a limit would stop a healthy cluster whose list names a server that has yet to be installed. The test is `test_an_image_waits_for_the_servers_on_its_list_that_it_does_not_know`.

## Found by the first full run of the tests

- A server that was told to stop first asked its catalog for the newest state. That catalog had often stopped already, so the server went on answering reads for the second that it waited. It now asks its own mirror first. The server that
  tells the others no longer syncs its own note before it does.
- A server that gave way stayed down if it could not write `catalog/seen`. Without that note it can only meet the same rival again, so it now carries on.
