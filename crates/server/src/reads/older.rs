//! What a client is told of a graph with added types, if its release cannot read a schema that has any.
//!
//! A job that is running goes on with the imported tables, which are all that it can ask for. A new connection is refused,
//! since an export or a count would then leave tables out.

use shoal_protocol::ClusterMap;
use shoal_protocol::reads::{Read, Reply, UnconfirmedMap};
use shoal_protocol::version::Level;
use shoal_types::{Epoch, Schema};

pub const REFUSAL: &str =
    "types have been added to this graph, and the client's release has none: upgrade the client";

/// Whether a client knows of erasures. One of level 1 does not send its level, but names the last erasure.
pub fn knows_blanks(read: &Read) -> bool {
    read.level >= Level::ERASURES || read.erased > Epoch(0)
}

/// A map as a client of this level can read it.
pub fn map_for(level: Level, mut map: ClusterMap) -> ClusterMap {
    if level < Level::ADDED_TYPES {
        map.schema = map.schema.map(|it| it.without_later_types(Epoch::IMPORT));
    }
    map
}

/// The answer to a request for a map, unless the client must be refused.
pub fn answer_for(level: Level, is_running: bool, mut reply: Reply) -> Option<Reply> {
    if level < Level::ADDED_TYPES
        && let Reply::Map(map) | Reply::Unconfirmed(UnconfirmedMap { map, .. }) = &mut reply
    {
        if is_running {
            *map = map_for(level, std::mem::take(map));
        }
        if map.schema.as_ref().is_some_and(Schema::has_additions) {
            return None;
        }
    }
    Some(reply)
}
