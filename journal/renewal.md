# Renewing a graph under load

**The problem.** Without hints, written nodes are placed badly, and a fresh import is the cure. But nothing said which writes an export held, so a user could not switch without losing or doubling some.

**The decision.** An export records every bookmark as of its epoch, and the import gives them to the new graph. Each feed then runs against the new graph as it would after a crash. The names are swapped when it has caught up.

**The result.** [The procedure](../docs/renewal.md) adds one call and one option. After it, a batch moves within 2% of the bytes that it does after an import of everything ([benchmarks/lasting](../benchmarks/lasting#bytes-after-writes-have-doubled-the-nodes)).

## Which writes does an export hold?

These were reasoned about, and only the last was built.

| option | |
| --- | --- |
| Pause the writers, and read their bookmarks | It needs no code, but the user must know every pipeline, and one that is forgotten doubles its edges silently. |
| Keep each bookmark's value at every retained epoch | Any epoch could then be renewed, but the catalog would keep up to 256 bytes for each write, and a pin would have to hold them too. |
| Have the servers replay the old graph's log into the new one | It would also cover writers that have only keys. But parts name nodes by the old graph's handles, and are deleted soon after they are applied. An import takes hours. |
| **One command that returns the newest epoch and all bookmarks** | The catalog changes both in one step, so they match. The export then pins that epoch. An older epoch has no bookmarks. |

The test compares the imported edges with the first records of each feed, as many as its bookmark says. When we made the export take the newest epoch 100 ms after the bookmarks, it failed at once.

## Who sets the bookmarks

An option of `ingest` could start from the export's value. But whoever forgot it would write the whole input again, and a pipeline of the user's own would need the same code. So the import sets them, by empty writes right after its commit.
Putting them in the commit would have been atomic, but 10,000 bookmarks may take 5 MB, and a command holds 512 KiB. Instead the import can be repeated, and refuses a bookmark that already holds something else.

## What it does not do

- A write that has only a key is not carried over once the export has begun.
- The order between feeds is not kept. With times, that can change which records are late.
- An import still takes at most 2³² nodes, because the partitioner and the imported lists number them in 32 bits. Widening those would raise the importer's memory for every graph, and we could not have tested it at that size. The README states the limit.
