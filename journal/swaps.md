# Proving that a swap loses nothing

## The problem

The guard kept a family tree of graphs, known and presumed, and allowed whatever it could not relate. So each relation that it forgot was a lost write, in about 17 bugs. It also
ignored bookmarked writes (50 edges became 2) and pins, and a writer that stayed connected was acknowledged into the retired graph.

## Options

| option | result |
| --- | --- |
| Remember more relations | A restore can lose any of them. |
| An origin for each graph, which the import reports to the catalog | It needs a call of its own, with the admin token, and a crash between the two leaves a copy without one. |
| Count the edges and rows under each bookmark, and compare counts | It would order any writer's bookmarks. But a copy whose feed began in the middle has a high count too, so it proves nothing. |
| Let the command compare bookmarks, and the catalog check that they have not moved | Ten thousand bookmarks do not fit in one entry. |
| One more bookmark, for all writes that have none | Chosen. |

None but the last was built.

## The design

A write without a bookmark sets the graph's bookmark `writes to graph ID` to its mark. So does deleting a bookmark. Bookmarks already went into an export at an exact epoch, and
into an import before the graph appears, so the proof needs no message of its own. One graph covers another if it has reached each of that one's bookmarks: the same value, more records of an
ingest, or a later mark on the same branch. Anything that is forgotten can then only cause a refusal. A converted graph gets a value that no old export has.

A swap now has a direction, since the graph that goes out refuses writes. The first name is the live one, unless the second is `default` or the first has been swapped out. If the first is the younger graph,
the names were probably reversed, and the swap is refused. A pin stops a swap as well as a drop, because `snapshot("model")` under the live name would fail afterwards.

The guard and its host files went from 1,152 lines to 959, and the call `NoteCopy` went too.

## Cost and limits

- Replacing or dropping a written graph with other data needs `--force`. Jobs on the old graph can no longer be kept fresh.
- A bookmark that is not an ingest's must be equal in both graphs, since only its writer knows their order.
- A greater count of records is believed without its digest. So an ingest's name must mean one input.
- `--bookmarks` is the user's word that edited tables are that export.
- An export that cannot reach the catalog still warns and goes on, because it is the way to rescue a graph. It has no proof, and the import that it prints stops.
