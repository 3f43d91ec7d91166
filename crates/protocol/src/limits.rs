//! The most that one request may carry or ask for. Clients and servers both enforce these.

use std::time::Duration;

use crate::Error;

/// Seeds in a batch, or ids in one call for rows or for the partitions that own them.
pub const MAX_IDS: usize = 1 << 24;
/// Hops in a batch.
pub const MAX_HOPS: usize = 16;
/// Nodes in a batch.
pub const MAX_BATCH_NODES: usize = 1 << 24;
/// Edges in a batch.
pub const MAX_BATCH_EDGES: usize = 1 << 25;
/// Bytes of rows in a batch.
pub const MAX_BATCH_ROW_BYTES: usize = 8 << 30;
/// Bytes of ids, rows, times and edge data in one write.
pub const MAX_WRITE_BYTES: usize = 64 << 20;
/// How long a server works on one write, besides preparing a large one. It is well within the time that the catalog allows for a commit.
pub const LONGEST_WRITE: Duration = Duration::from_secs(30);
/// Bytes in a write's key or a pin's name.
pub const MAX_NAME_BYTES: usize = 256;
/// Bytes in any gRPC message: the largest write, with room for what surrounds it.
pub const MAX_MESSAGE_BYTES: usize = 4 * MAX_WRITE_BYTES;
/// Bytes in the message of a write, even if its numbers are not packed and each has a tag.
pub const MAX_WRITE_MESSAGE_BYTES: usize = 2 * MAX_WRITE_BYTES;
/// Bytes in a message from one server to another's replicas. The parts of a write that only creates
/// nodes are over ten times its size.
pub const MAX_PARTS_MESSAGE_BYTES: usize = 16 * MAX_WRITE_BYTES;

/// The most bookmarks that an import sends in one call.
pub const MAX_IMPORTED_BOOKMARKS: usize = 1000;

/// This header of an acknowledgement names the server to which the client should send its small writes.
pub const GATEWAY_HEADER: &str = "shoal-gateway";

/// Only writes up to this size share a gateway. Larger ones cost more in bytes than in calls, so
/// they are better spread out.
///
/// Among many servers, scattered writes would seldom meet, so no gateway would notice an overload.
pub fn small_write_bytes(servers: usize) -> usize {
    (servers * (16 << 10)).clamp(256 << 10, 1 << 20)
}

/// This header of an acknowledgement has the version of the server's [map](crate::ClusterMap). A client
/// that never reads learns from it that the servers have changed.
pub const MAP_HEADER: &str = "shoal-map";

/// The most feeds that a graph may have.
pub const MAX_FEEDS: usize = 4096;

/// While a feed's write is held up, the catalog is told this often that the feed is not idle.
pub const FEED_PULSE: Duration = Duration::from_millis(500);

impl Error {
    /// [`Error::InvalidArgument`] for a read whose answer would be over the limits of a batch.
    pub fn too_large() -> Self {
        Self::InvalidArgument(format!(
            "the answer would be over a limit ({MAX_BATCH_NODES} nodes, {MAX_BATCH_EDGES} edges, \
             {MAX_BATCH_ROW_BYTES} bytes of rows): ask for fewer nodes or smaller fanouts"
        ))
    }

    /// [`Error::InvalidArgument`] for a read that needs more memory than its servers can give it, even
    /// for one node at a time.
    pub fn no_room() -> Self {
        let problem = "no replica has the memory for the neighbors or the rows of one of the nodes: \
                       ask for smaller fanouts, or give the servers more memory";
        Self::InvalidArgument(problem.into())
    }
}

impl crate::proto::WriteRequest {
    /// The size of a write, or the error if that is over [`MAX_WRITE_BYTES`].
    pub fn checked_size(&self) -> Result<usize, Error> {
        /// What a list of nodes, features or edges takes besides its columns.
        const SECTION_BYTES: usize = 256;
        let numbers =
            [&self.src, &self.dst, &self.ids, &self.time, &self.e_id, &self.row_time, &self.near];
        let numbers = numbers.into_iter().chain([
            &self.src_near,
            &self.dst_near,
            &self.known_at,
            &self.row_known_at,
        ]);
        let of_nodes =
            self.nodes.iter().flat_map(|it| [&it.ids, &it.row_time, &it.row_known_at, &it.near]);
        let of_edges = self.edges.iter().flat_map(|it| {
            [&it.src, &it.dst, &it.time, &it.e_id, &it.known_at, &it.src_near, &it.dst_near]
        });
        let of_removals =
            self.remove.iter().flat_map(|it| [&it.src, &it.dst, &it.e_id, &it.time, &it.known_at]);
        let features = self.nodes.iter().flat_map(|it| &it.features).map(|it| &it.rows);
        let values = features.chain(self.edges.iter().map(|it| &it.edge_attr));
        let bytes = (numbers
            .chain(of_nodes)
            .chain(of_edges)
            .chain(of_removals)
            .map(|it| size_of_val(&it[..])))
        .chain(values.map(|it| SECTION_BYTES + it.len()))
        .sum::<usize>()
            + (self.nodes.len() + self.remove.len()) * SECTION_BYTES
            + self.sequence.as_ref().map_or(0, |it| size_of_val(&it.edges_before[..]))
            + self.x.len()
            + self.edge_attr.len();
        if bytes > MAX_WRITE_BYTES {
            return Err(Error::InvalidArgument(format!(
                "a write of {bytes} bytes is over the limit of {MAX_WRITE_BYTES}: split it"
            )));
        }
        Ok(bytes)
    }

    /// How many string ids it has.
    pub fn strings(&self) -> usize {
        let of_edges = self.edges.iter().flat_map(|it| [&it.src_names, &it.dst_names]);
        let of_edges =
            of_edges.chain(self.remove.iter().flat_map(|it| [&it.src_names, &it.dst_names]));
        let lists = of_edges.chain(self.nodes.iter().map(|it| &it.names));
        lists.chain([&self.names, &self.src_names, &self.dst_names]).map(Vec::len).sum()
    }

    /// How many edges and how many rows it has, of all types.
    pub fn counts(&self) -> (usize, usize) {
        let edges = self.edges.iter().map(|it| it.src.len()).sum::<usize>() + self.src.len();
        (edges, self.nodes.iter().map(|it| it.ids.len()).sum::<usize>() + self.ids.len())
    }

    /// How many edges it asks to remove.
    pub fn removals(&self) -> usize {
        self.remove.iter().map(|it| it.src.len()).sum()
    }

    /// Every `time` of its edges, or in a relation without times every `known_at`.
    pub fn edge_times(&self) -> impl Iterator<Item = &i64> + Clone {
        let all = self.edges.iter().map(|it| (&it.time, &it.known_at));
        let all = all.chain([(&self.time, &self.known_at)]);
        let times = all.flat_map(|(time, known_at)| if time.is_empty() { known_at } else { time });
        times.filter(|&&it| it != i64::MIN)
    }

    /// Those, every `known_at` of its removals, and every `row_time`.
    pub fn times(&self) -> impl Iterator<Item = &i64> + Clone {
        let of_edges = self.edge_times().chain(self.remove.iter().flat_map(|it| &it.known_at));
        of_edges.chain(self.nodes.iter().flat_map(|it| &it.row_time)).chain(&self.row_time)
    }
}

/// The most graphs in one cluster.
pub const MAX_GRAPHS: usize = 128;
/// The name of the graph that is meant when none is given.
pub const DEFAULT_GRAPH: &str = "default";
/// The hidden graph that holds another's string ids has that one's name, after this prefix.
pub const COMPANION_PREFIX: &str = ".";
const MAX_GRAPH_NAME_BYTES: usize = 64;

/// Refuses a graph's name unless it is short and safe to put in a header or a metric's label.
pub fn check_graph_name(name: &str) -> Result<(), Error> {
    let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
    // A hidden graph of string ids may be one character longer, because of its prefix.
    let own = name.strip_prefix(COMPANION_PREFIX).unwrap_or(name);
    if (1..=MAX_GRAPH_NAME_BYTES).contains(&own.len()) && own.bytes().all(is_plain) {
        return Ok(());
    }
    Err(Error::InvalidArgument(format!(
        "{name:?} cannot name a graph: use up to {MAX_GRAPH_NAME_BYTES} letters, digits, '.', '_' and '-'"
    )))
}

/// The most ids that one call erases.
pub const MAX_ERASED_IDS: usize = 8_000;
/// A loader hands over no batch unless its client has asked the servers about erasures this recently. No erasure counts
/// as finished until a little later.
pub const ERASURE_NOTICE: Duration = Duration::from_secs(2);
