//! The number of partitions that a graph gets unless its importer chooses, and how many a server holds.
//!
//! A batch calls a server of every few partitions in each round, so fewer partitions are cheaper to read.
//! But only a new import changes their number, and a partition must fit one server. So they are made small
//! enough for years of writes, and the servers that this leaves over hold further copies.

use crate::Schema;

/// A cluster of up to this many servers gives each a partition, and a larger one makes at least this many.
const FEW: u32 = 24;
/// A partition begins at one part in this many of a server's memory. It can then grow eightfold before it
/// takes half.
const SHARE: u64 = 16;
/// The most replicas of one graph that a server is filled up to with readers. Each applies all of its
/// partition's writes, so more would cost a server more than the calls that they save.
pub const MOST_PLACES: u32 = 3;
/// A server takes readers while all its replicas fit in one part in this many of its memory and its disk.
pub const TAKES_WITHIN: u64 = 3;
/// The voting replicas of a partition.
const REPLICAS: u64 = 3;
/// The history that a lost server was read for is divided among up to this many peers.
const MOST_HEIRS: u32 = 4;
/// About the memory for a node besides its row, and for one end of an edge besides its data.
const NODE_BYTES: u64 = 40;
const ENTRY_BYTES: u64 = 4;

/// About the memory for one copy of a graph. Its nodes and its edges each come as a count, and the bytes of
/// data that each has.
pub fn graph_bytes((nodes, row_bytes): (u64, u64), (edges, edge_data_bytes): (u64, u64)) -> u64 {
    let lists = edges.saturating_mul(2 * (ENTRY_BYTES + edge_data_bytes));
    nodes.saturating_mul(NODE_BYTES + row_bytes).saturating_add(lists)
}

/// How many replicas of this size a server with this much memory is filled up to.
pub fn places(memory_bytes: u64, replica_bytes: u64) -> u32 {
    (memory_bytes / TAKES_WITHIN / replica_bytes.max(1)).min(MOST_PLACES.into()) as u32
}

/// The partitions for a graph of `graph_bytes`, on servers with this much memory each. If either size is
/// zero, and so tells nothing, each server gets one.
pub fn default_partitions(servers: u32, memory_bytes: u64, graph_bytes: u64) -> u32 {
    let servers = servers.min(Schema::MAX_PARTITIONS);
    if memory_bytes < SHARE || graph_bytes == 0 {
        return servers;
    }
    let by_size = graph_bytes
        .div_ceil(memory_bytes / SHARE)
        .min(servers.into())
        .next_multiple_of(MOST_PLACES.into());
    by_size.max(FEW.into()).min(servers.into()) as u32
}

/// The same for a graph with times. If its history will not fit in the servers' memory, each server is read for only
/// some of its replicas, and its peers must find memory for those when it is lost. So it gets several, which
/// different peers can take.
pub fn default_timed_partitions(servers: u32, memory_bytes: u64, graph_bytes: u64) -> u32 {
    let all_memory = memory_bytes.saturating_mul(servers.into());
    match memory_bytes > 0 && graph_bytes > all_memory / REPLICAS {
        true => servers.saturating_mul(heirs(servers)).min(Schema::MAX_PARTITIONS),
        false => default_partitions(servers, memory_bytes, graph_bytes),
    }
}

/// Among how many peers the duty of a lost server is then divided.
pub fn heirs(servers: u32) -> u32 {
    servers.saturating_sub(1).clamp(1, MOST_HEIRS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partitions_follow_the_size_of_the_graph_and_not_the_number_of_servers() {
        const GIB: u64 = 1 << 30;
        let for_graph =
            |gib| [5, 64, 248, 1000].map(|it| default_partitions(it, 4 * GIB, gib * GIB));
        assert_eq!(for_graph(5), [5, 24, 24, 24]);
        assert_eq!(for_graph(22), [5, 64, 90, 90]);
        assert_eq!(for_graph(0), [5, 64, 248, 1000]);
        assert_eq!(default_partitions(248, 0, 5 * GIB), 248);
    }

    #[test]
    fn a_history_that_does_not_fit_gets_several_partitions_for_each_server() {
        let for_graph = |bytes| [1, 3, 8, 2000].map(|it| default_timed_partitions(it, 1000, bytes));
        assert_eq!(for_graph(300), [1, 3, 8, 24]);
        assert_eq!(for_graph(1 << 30), [1, 6, 32, Schema::MAX_PARTITIONS]);
        assert_eq!(default_timed_partitions(3, 0, 1 << 30), 3);
    }
}
