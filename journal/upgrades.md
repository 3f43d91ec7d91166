# Upgrading one server at a time

**The problem.** Each format had a version of its own, and any difference was refused. A new release meant stopping the cluster.

**The decision.** One version covers all formats. A program supports a range, peers talk if their ranges overlap, and the catalog holds the
version in use. It rises only by `shoal upgrade`, so an operator can go back until then.

**The result.** `crates/cli/tests/cli/upgrade.rs` runs two ranges together under reads and writes, goes back once, finishes the upgrade, and sees the old
range refused with its own folder and with an empty one.

**What that does not show.** There is only one format so far. The newer releases in the test are this program posing as them, so the test covers the
negotiation and none of the code that a real second format will need. The first release that changes a format should run it against the previous binary.

## Options

| option | why not |
| --- | --- |
| Protobuf for everything, with optional fields | An old member would ignore a new field of a catalog entry, and its state would silently differ. Entries need a gate whatever their encoding. |
| A version negotiated for each connection | A catalog entry or a stored part outlives its connection, and is read by servers that were not there. |
| Raising the version as soon as the last server has restarted | The last restart would be the point of no return, before the release had run for a minute. |

## One trap

An old program with an empty folder has no file to refuse, and its range overlaps with that of a server which supports both versions. It could have been given a
seat and entries that it cannot read. So a server offers its peers only the versions from the one in use upwards.

## Later

The first row was half right. A field that changes a decision does need a gate, but most fields change none. See [protobuf](protobuf.md) and [conversion](conversion.md).
