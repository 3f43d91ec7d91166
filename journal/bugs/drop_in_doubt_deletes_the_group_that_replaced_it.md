# A drop in doubt deleted the group that replaced it

**Status:** fixed

**Found by.** An independent review.

**How it showed.** A slow link held `drop_features` back. The operator dropped the group, added it again and filled it, and then the first call arrived.

**Cause.** The nonce covers only the copies within one call, and the request had just a name.

**Fix.** Such a change names the version of the layout that its client knew (`catalog/src/machine/late_changes.rs`). From format 13 on, the catalog refuses it if the same pin, group, rules or feeds have changed since. A client that is still waiting fetches the version and asks again, so only an abandoned call stays refused.

Sending the group's table would have fixed this case alone, and a tester found the same mistake in `unpin`, `set_window`, `set_row_step` and `set_feeds`. Asking for the version first was rejected, since it costs every call a round trip. A check at the gateway was rejected, since the delay may lie behind it.

**Test.** `catalog/tests/catalog/late_changes.rs`.

**Cost.** Two more round trips if the client's map is older than the subject's last change. A gRPC client is protected only if it sets `known_version`.
