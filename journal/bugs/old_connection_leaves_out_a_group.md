# An old connection left out a group

**Status:** fixed

**Found by.** An independent review.

**How it showed.** After a second type got a group, old connections and their loaders gave batches without it.

**Cause.** Python copied the schema as it connected, and asked again only if no type had the name.

**Fix.** `Reader._schema` follows the schema that the Rust client has heard of, which every read brings. A read or a loader's batch that turns out to lack a group is made again. Asking the catalog before each read was rejected, since a batch must not wait for it.

**Test.** `regressions/test_changing_schema.py`.

**Cost.** One native call wherever the schema is used.
