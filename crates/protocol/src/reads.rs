//! The calls that make a batch.
//!
//! A connection carries one call at a time. A call is one [`Request`] that asks for the same
//! [`Work`] on a *piece* of each of several partitions. The server streams each piece back in
//! [`Reply::Chunk`]s small enough to stay in a core's cache, and ends with a [`Report`] of what it
//! holds. To cancel a call, close its connection.
//!
//! Chunks of one kind of work always cover the same number of nodes, so that one replica can take
//! over a piece exactly where another stopped.
//!
//! A call has a *section* for each table that it reads, so a hop along many relations is still one call. Each
//! piece has its nodes for the first section, then those for the next. With more than one section, a piece begins
//! with the number of nodes in each, as a u32. A chunk then has a body for each section of which it covers any
//! nodes, after that body's length as a u32.

use std::time::Duration;

use shoal_types::{Dtype, Epoch, Fanout, GraphId, Handle, NodeId, Outlook, PartitionId, TableId};

use crate::frames::{Malformed, take_array};
use crate::history::{Claim, HistoryId, Mark};
use crate::limits::{MAX_BATCH_EDGES, MAX_BATCH_NODES};
pub use crate::local_socket::{LocalSocket, Pass};
use crate::turns::{Standing, Verdict};
use crate::urgency::{Pace, Urgency};
use crate::version::Level;
use crate::{ClusterMap, ServerId, handles};

/// The longest head of a request. It is enough for one that names every partition.
pub const MAX_HEAD_BYTES: usize = 256 << 10;
/// The longest body of a request. It has room for all of a batch's nodes, even if each has a position
/// in the client's array and a *wide* handle, which is one that does not fit in 32 bits.
pub const MAX_REQUEST_BYTES: usize = 16 * MAX_BATCH_NODES;
/// The most bytes of one hop's replies, without the edges' times, attributes and ids. It has room for
/// all of a batch's edges, even if each leads to a node with a wide handle.
pub const MAX_REPLY_BYTES: usize = 13 * MAX_BATCH_EDGES;
/// The longest body of one frame of a reply. No server has the memory for a longer one.
pub const MAX_FRAME_BYTES: usize = 2 << 30;

/// The most arrays that one call has a server write rows into.
pub const MAX_ARRAYS: usize = 8;

/// The size of a chunk of rows. Rows are copied four times on their way, and a chunk this small
/// stays in the CPU cache throughout. It is also just under the 64 KiB that the kernel sends in one
/// piece.
const CHUNK_BYTES: usize = 56 << 10;
const CHUNK_NODES: usize = 4096;

/// What a client sends.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "nearly every request is a read")]
pub enum Request {
    /// Asks for a graph's [`Reply::Map`]. The graph is found by its history, if one is given and
    /// matches, and otherwise by its name. The map has no schema if there is no such graph. If the name
    /// is just [`COMPANION_PREFIX`](crate::limits::COMPANION_PREFIX), it asks for the hidden graph that
    /// holds the string ids of the graph with that history. The level is as [`Read::level`].
    Map(String, Option<HistoryId>, Level),
    /// The body is each piece's nodes in turn, as [`handles::put_piece`] writes them.
    Read(Read),
    /// Asks for a batch's [turn](crate::turns).
    Turn {
        /// How long the batch may take once it has its turn.
        timeout: Duration,
        /// As [`Urgency::priority`].
        priority: Option<crate::Priority>,
        /// `None` from a client that asks any server.
        terms: Option<crate::turns::Terms>,
    },
    /// Says that the client which has asked for a turn on this connection is alive.
    KeepTurn,
    /// Ends the turn that was given on this connection.
    EndTurn(Verdict),
}
shoal_wire::oneof! {
    Request {
        1: Map(1: a, 2: b, 390: c), 2: Read(1: it), 3: Turn { 1: timeout, 330: priority, 440: terms },
        4: EndTurn(1: it), 440: KeepTurn
    }
}

/// One call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Read {
    /// The graph that the client believes it is reading.
    pub graph: GraphId,
    /// The version of the client's map of the cluster. A server with a newer map sends that first.
    pub map_version: u64,
    /// The history that the client believes it is reading.
    pub claim: Claim,
    /// The epoch to read.
    pub epoch: Epoch,
    /// How long the client will go on waiting. The server drops the call after that.
    pub patience: Duration,
    /// What to do with the nodes.
    pub work: Work,
    /// The table of each section, and its work, which may differ from `work` only in its arguments. But a call for
    /// rows may also have sections of [`Work::Ids`], and a call for rows in place also of [`Work::Rows`].
    /// With none, the call is about the only tables of a graph without types.
    pub sections: Vec<(TableId, Work)>,
    /// What follows the nodes of each piece, and how their times are used.
    pub per_node: PerNode,
    /// The type that rows are to be converted to. Without one they are sent as they are stored.
    pub dtype: Option<Dtype>,
    /// A partition and a number of nodes. A piece of no nodes asks only whether the epoch is held. No
    /// partition may be named twice.
    pub pieces: Vec<(PartitionId, u32)>,
    /// For the client's cache: the answer for each of these partitions begins with the
    /// [`Reply::Changes`] of a group since the given epoch.
    pub changes_since: Vec<(PartitionId, TableId, Epoch)>,
    /// Always true. Without it, a server of the last release takes the client for one of format 11.
    pub knows_rule_changes: bool,
    /// That of the client's program. One below 2 does not send it.
    pub level: Level,
    /// How far behind the client's trainer is.
    pub urgency: Urgency,
    /// Some sections, by number, each with its usual row in the type that is asked for. The server may then send [`Reply::PackedChunk`]s.
    pub usual_rows: Vec<(u32, Vec<u8>)>,
    /// The slices of time that the call's loader is reading, and will read next.
    pub outlook: Option<Outlook>,
    /// The last [erasure](ClusterMap::erased) that the client knows of. A replica must have it, whichever epoch is read.
    pub erased: Epoch,
}
shoal_wire::message! {
    Read {
        1: graph, 2: map_version, 3: claim, 4: epoch, 5: patience, 6: work, 7: per_node, 8: dtype,
        9: pieces, 10: changes_since, 11: urgency, 12: knows_rule_changes, 20: sections,
        30: usual_rows, 340: outlook, 390: level, 1280: erased
    }
}

/// The [columns](crate::columns) that follow a piece's nodes, in this order. With [`Work::RowsInPlace`]
/// they come after the nodes' positions in the client's array.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PerNode {
    /// Each node's neighbors are sampled with the random seed of its own subgraph, and not with the
    /// batch's.
    pub seeds: bool,
    /// Each node is read as of a time of its own.
    pub times: bool,
    /// A draw leaves out the entries that are more than this much before that time.
    pub window: Option<i64>,
    /// A draw takes the latest entries, and not a uniform sample.
    pub last: bool,
    /// A draw is in proportion to the weights of the entries.
    pub by_weight: bool,
    /// A node that was created after its time has a row of zeros, and not its first row.
    pub zeros_before_creation: bool,
    /// The number of subgraphs in the table that begins the body, or 0. It is only for a server that [takes one](Report::takes_tables).
    pub subgraphs: u32,
    /// Whether the nodes' numbers in that table are packed. It needs [`Level::PACKED_NUMBERS`].
    pub packed_numbers: bool,
    /// Asks for the ends of the versions too, in a call for [`Work::RowStarts`]. A server may ignore it.
    pub ends: bool,
    /// Lets the answer to a draw have [wide blocks](handles). A server may ignore it.
    pub wide_blocks: bool,
    /// Lets the answer to a draw have [short times](crate::edge_data). A server may ignore it.
    pub short_times: bool,
    /// Lets rows have [coded exponents](crate::packing::exponents), unless they are packed. A server may ignore it.
    pub coded_exponents: bool,
}
shoal_wire::message! {
    PerNode {
        1: seeds, 2: times, 3: window, 4: last, 5: zeros_before_creation, 320: wide_blocks, 360: ends,
        370: short_times, 500: coded_exponents, 1290: by_weight, 1360: subgraphs,
        1501: packed_numbers
    }
}

/// The most that an answer to [`Work::Removals`] has.
pub const MOST_REMOVALS: usize = 1 << 12;
/// The most that an answer to [`Work::Erased`] has.
pub const MOST_ERASED: usize = 1 << 12;

/// What a call asks for each node, and so what the body of a chunk is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    /// Looks up ids in the directory. Each is sent as a [placeholder handle](Handle::unlocated), and
    /// comes back as the node's real handle. An id that is not found comes back as it was sent.
    Locate {
        /// Whether any later epoch will do. Then only the nodes that every such epoch holds are found.
        or_newer: bool,
    },
    /// Samples each node's neighbors. The body is what [`put_drawn`] writes, followed by the [data
    /// of those edges](crate::edge_data) if the graph has any.
    Draw {
        /// The batch's random seed.
        seed: u64,
        /// This hop's fanout.
        fanout: Fanout,
    },
    /// Each node's id.
    Ids,
    /// Each node's id, followed by its row.
    Rows,
    /// As [`Work::Rows`], but the server writes the rows straight into the client's array. The request
    /// comes through a [`LocalSocket`], with the file descriptor of each such section's array. Each piece's
    /// nodes are followed by their positions in the array, and a chunk holds only their ids.
    RowsInPlace,
    /// Lists a range of the partition's nodes, encoded like a sample of one list with a fanout of
    /// `limit`. The piece has one placeholder node.
    Scan {
        /// How many nodes to skip.
        from: u64,
        /// The most to give.
        limit: u32,
    },
    /// Returns a range of each node's neighbor list, encoded like a sample with a fanout of
    /// `limit`. In a graph with times, a last column has each entry's `known_at`.
    Lists {
        /// How many entries to skip.
        from: u64,
        /// The most to give of each.
        limit: u32,
        /// Whether a graph with times gives its removed entries too. A column with when each entry was removed, or else the
        /// greatest time, then comes before all others.
        with_removed: bool,
        /// Whether the client knows that edges may have been removed. Any other would take the list for all of its past,
        /// and is refused if it is not.
        knows_removals: bool,
    },
    /// Returns the epoch's clock, and then for each node the start time of the row version that is
    /// valid at the node's requested time. The start identifies the version. It is after the
    /// requested time only if the node did not exist yet.
    ///
    /// With [`PerNode::ends`], a last column has the last time at which each version is valid, by the writes so far. A
    /// server that gives those gives no start from before its node was created, unless that was before the horizon.
    RowStarts,
    /// Returns the epoch's clock, and then the time at which each node was created. If it is asked of a group of features,
    /// a time after the clock is given as the greatest time, since such a node's first row may yet change.
    Created,
    /// Returns a range of the versions of each node's row: their count as a u32, then each one's
    /// time and row.
    Versions {
        /// How many versions to skip.
        from: u64,
        /// The most to give of each node.
        limit: u32,
        /// Whether to give every row that waits for the clock, and two more times before each row: its `row_time`, and its
        /// time if its node is created sooner. Each is the least time if there is none, and the greatest if the
        /// row does not wait. Only servers that know format version 13 heed it.
        with_waits: bool,
    },
    /// Returns the epoch's clock. The piece has one placeholder node.
    Clock,
    /// The length of each node's list, as a u64.
    Degrees,
    /// For each node, the latest `row_time` of its rows that do not wait, when it was last active, and the time for which
    /// its creation waits. Only servers that know format version 13 answer it.
    LastWrites {
        /// Whether a replica that has forgotten a `row_time` must refuse, and not estimate it.
        is_exact: bool,
    },
    /// Returns a byte that says whether the partition may have removed entries with a past, and then a range of its
    /// removals that are ahead of the clock. Each has six numbers: the ids of the list's node and of the neighbor, its
    /// `known_at`, its time or else the least, whether it has an id, and that. The piece has one placeholder node.
    Removals {
        /// How many to skip.
        from: u64,
        /// The most to give.
        limit: u32,
    },
    /// Returns a range of the nodes for which [`Work::Scan`] gives blanks, in the same order, up to [`MOST_ERASED`] of
    /// them. Each has four numbers: its handle, its id, the time of its creation, and the epoch that erased it. The piece has
    /// one placeholder node.
    Erased {
        /// The least handle to give.
        from: u64,
    },
}
shoal_wire::oneof! {
    Work {
        1: Locate { 1: or_newer }, 2: Draw { 1: seed, 2: fanout }, 3: Ids, 4: Rows, 5: RowsInPlace,
        6: Scan { 1: from, 2: limit }, 7: Lists { 1: from, 2: limit, 1270: with_removed, 270: knows_removals }, 8: RowStarts,
        9: Versions { 1: from, 2: limit, 3: with_waits }, 10: Clock, 11: Degrees, 12: Created,
        13: LastWrites { 1: is_exact }, 270: Removals { 1: from, 2: limit },
        470: Erased { 1: from },
    }
}

impl Work {
    /// The random seed of a draw, or else 0.
    pub fn seed(self) -> u64 {
        if let Self::Draw { seed, .. } = self { seed } else { 0 }
    }

    /// The number of nodes in every chunk of a piece but the last, given the widest of the call's rows.
    pub fn chunk_nodes(self, row_bytes: usize) -> usize {
        match self {
            Self::Rows | Self::RowsInPlace => {
                (CHUNK_BYTES / (size_of::<NodeId>() + row_bytes)).clamp(1, CHUNK_NODES)
            }
            Self::Locate { .. } | Self::Draw { .. } | Self::Ids | Self::Degrees => CHUNK_NODES,
            Self::Scan { .. } | Self::Lists { .. } | Self::LastWrites { .. } => CHUNK_NODES,
            Self::Removals { .. } | Self::Erased { .. } => CHUNK_NODES,
            Self::RowStarts | Self::Created | Self::Versions { .. } | Self::Clock => CHUNK_NODES,
        }
    }
}

/// What a server sends.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// The newest map that the server has.
    Map(ClusterMap),
    /// The answer for the next nodes of a piece.
    Chunk(PartitionId),
    /// Nothing more will come for a piece.
    Refused(PartitionId, Refusal),
    /// The end of a call.
    Done(Report),
    /// The token does not give the right to read, and the server closes the connection.
    Unauthorized(String),
    /// The rows written after the epoch in [`Read::changes_since`], as [`put_changes`] writes them.
    Changes(PartitionId, TableId),
    /// Answers a [`Request::Map`] by name, if the catalog's majority did not confirm in time that the
    /// server knows the graphs' present names.
    Unconfirmed(UnconfirmedMap),
    /// Answers a [`Request::Turn`], again and again until the turn is given.
    Turn(Standing),
    /// As [`Reply::Chunk`], with each row of the sections in [`Read::usual_rows`] [packed](crate::packing).
    PackedChunk(PartitionId),
}
shoal_wire::oneof! {
    Reply {
        1: Map(1: it), 2: Chunk(1: it), 3: Refused(1: a, 2: b), 4: Done(1: it),
        5: Unauthorized(1: it), 6: Changes(1: a, 2: b), 7: Unconfirmed(1: it), 8: Turn(1: it),
        30: PackedChunk(1: it),
    }
}

/// The map of the graph that had a name when a server last heard from the catalog.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnconfirmedMap {
    /// The map, which has no schema if no graph had that name.
    pub map: ClusterMap,
    /// The server that answers.
    pub server: ServerId,
    /// How far its copy of the catalog has got. Of two answers, the higher revision is the newer.
    pub revision: u64,
    /// The members of the catalog's group, as far as it knows.
    pub members: Vec<ServerId>,
    /// Whether it knows of no other graph, with which this one could have been swapped.
    pub is_only_graph: bool,
}
shoal_wire::message! {
    UnconfirmedMap { 1: map, 2: server, 3: revision, 4: members, 5: is_only_graph }
}

/// Why a server did not finish a piece.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// This server has no usable replica of the partition. Try another replica.
    #[error("is not serving that partition")]
    NotServing,
    /// The replica has not reached the epoch yet. Try another, or this one again in a moment.
    #[error("has not reached the epoch")]
    Behind,
    /// The server has too many calls. Try another replica, or this one later.
    #[error("is overloaded")]
    Overloaded,
    /// The server does not have the client's graph, or has another history of it.
    #[error("holds another graph or history than this client connected to")]
    OtherGraph,
    /// The epoch has expired. Every replica would say the same.
    #[error("no longer holds the epoch")]
    Expired,
    /// The epoch does not hold these nodes. Every replica would say the same.
    #[error("does not know some nodes")]
    Unknown(Vec<Handle>),
    /// The answer would exceed a limit. Every replica would say the same.
    #[error("was asked for too much")]
    TooLarge,
    /// This server lacks the memory for the answer. Try another replica, or fewer nodes at a time.
    #[error("has too little memory for the answer")]
    NoRoom,
    /// Nobody can say which epoch is the newest. Epochs that are asked for by number can still be read.
    #[error("has stopped, since the cluster has two histories: see `shoal status`")]
    Stopped,
    /// The epoch does not have the group of this name. Every replica would say the same.
    #[error("has no features named {0:?} at that epoch")]
    NoFeatures(String),
    /// One of the nodes has been erased.
    #[error("has erased one of the nodes")]
    Erased,
}
shoal_wire::oneof! {
    Refusal {
        1: NotServing, 2: Behind, 3: Overloaded, 4: OtherGraph, 5: Expired, 6: Unknown(1: it),
        7: TooLarge, 8: NoRoom, 9: Stopped, 20: NoFeatures(1: it), 280: Erased,
    }
}

/// The epochs that a server holds as it ends a call. The client uses these to confirm that a
/// batch's epoch is on a majority of replicas, and to compute its lag.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// The server that sends this report.
    pub server: ServerId,
    /// Each replica that is serving, with its newest epoch.
    pub held: Vec<(PartitionId, Epoch)>,
    /// How stale the requested epoch may be. It includes every write acknowledged longer ago than
    /// this.
    pub lag: Option<Duration>,
    /// The newest epoch that all of the call's partitions hold here, if any of them is serving.
    pub newest: Option<Epoch>,
    /// As `lag`, for `newest`.
    pub newest_lag: Option<Duration>,
    /// The newest epoch when this server started or last opened a replica. The server never
    /// presents an older epoch as the newest.
    pub start_epoch: Epoch,
    /// What the voters have said since this call arrived, if it has no pieces and this server is a teller.
    pub witnesses: Vec<Witness>,
    /// Calls under way on this server, apart from this one.
    pub busy: u32,
    /// The Unix socket at which a client on the same host can reach this server.
    pub local_socket: Option<LocalSocket>,
    /// How fast the trainers on this server's host get their batches, if it has any.
    pub host_pace: Option<Pace>,
    /// Whether the server has run short of memory for this graph's rows, and still reads some from disk.
    pub is_short_of_memory: bool,
    /// What the client shows at `local_socket`, in place of its token.
    pub pass: Option<Pass>,
    /// How many reads the server asked of its disk for this call.
    pub disk_reads: u64,
    /// Whether some of this graph's sealed rows do not fit in the server's memory.
    pub has_old_rows_on_disk: bool,
    /// The partitions whose old data should still be read here, since their keepers have yet to load it.
    pub stands_in: Vec<PartitionId>,
    /// Whether the server has lately opened a replica, and has yet to load some of its rows.
    pub is_loading_rows: bool,
    /// Whether later calls on this connection may have a [table of subgraphs](crate::columns).
    pub takes_tables: bool,
}
shoal_wire::message! {
    Report {
        1: server, 2: held, 3: lag, 4: newest, 5: newest_lag, 6: start_epoch, 7: busy,
        12: witnesses,
        8: local_socket, 9: host_pace, 10: is_short_of_memory, 11: pass, 20: disk_reads,
        21: has_old_rows_on_disk, 410: stands_in,
        90: is_loading_rows, 360: takes_tables
    }
}

/// A voter's answer to a *roll call*, which a [teller](ClusterMap::tellers) holds for all the reads that were
/// waiting when it began.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Witness {
    /// The voter.
    pub server: ServerId,
    /// As [`Report::held`].
    pub held: Vec<(PartitionId, Epoch)>,
    /// As [`Report::lag`], for the oldest of those epochs.
    pub lag: Option<Duration>,
    /// As [`Report::start_epoch`].
    pub start_epoch: Epoch,
    /// The version of its map.
    pub map_version: u64,
    /// The newest epoch that it has heard of.
    pub newest: Mark,
}
shoal_wire::message! {
    Witness { 1: server, 2: held, 3: lag, 4: start_epoch, 5: map_version, 6: newest }
}

impl Witness {
    /// The report that the voter would have given a client with this map. There is none if it would first have
    /// sent another map, by which it might not count.
    pub fn report(&self, map: &ClusterMap) -> Option<Report> {
        let is_known = self.map_version <= map.version
            && !map.lineage.contradicts(self.newest)
            && !map.lineage.is_short_of(self.newest);
        is_known.then(|| Report {
            server: self.server,
            held: self.held.clone(),
            newest: self.held.iter().map(|it| it.1).min(),
            newest_lag: self.lag,
            start_epoch: self.start_epoch,
            ..Report::default()
        })
    }
}

/// Appends the nodes of a partition whose rows changed, or nothing at all if they are not known.
pub fn put_changes(out: &mut Vec<u8>, changed: Option<&[Handle]>) {
    if let Some(changed) = changed {
        out.extend((changed.len() as u32).to_le_bytes());
        handles::put(out, changed);
    }
}

/// The nodes that [`put_changes`] wrote, if they were known.
pub fn take_changes(mut body: &[u8]) -> Result<Option<Vec<Handle>>, Malformed> {
    if body.is_empty() {
        return Ok(None);
    }
    let (count, mut changed) = (u32::from_le_bytes(take_array(&mut body, 1)?[0]), Vec::new());
    handles::take(&mut body, count as usize, &mut changed).map(|()| Some(changed))
}

/// Appends what was sampled from several lists: how many neighbors from each, and then all the
/// neighbors.
pub fn put_drawn(
    out: &mut Vec<u8>,
    fanout: Fanout,
    counts: &[u32],
    neighbors: &[Handle],
    wide_blocks: bool,
) {
    if u8::try_from(fanout.0).is_ok() {
        out.extend(counts.iter().map(|&count| count as u8));
    } else {
        out.extend(counts.iter().flat_map(|count| count.to_le_bytes()));
    }
    match wide_blocks {
        true => handles::put_with_wide_blocks(out, neighbors),
        false => handles::put(out, neighbors),
    }
}

/// Reads what [`put_drawn`] wrote for this many lists, and appends it. After an error the vectors may
/// end in part of it.
///
/// Returns the rest of the body.
pub fn take_drawn<'a>(
    mut body: &'a [u8],
    fanout: Fanout,
    lists: usize,
    counts: &mut Vec<u32>,
    neighbors: &mut Vec<Handle>,
) -> Result<&'a [u8], Malformed> {
    let start = counts.len();
    if u8::try_from(fanout.0).is_ok() {
        counts.extend(take_array(&mut body, lists)?.iter().map(|&[count]| u32::from(count)));
    } else {
        counts.extend(take_array(&mut body, lists)?.iter().map(|count| u32::from_le_bytes(*count)));
    }
    let total = counts[start..].iter().map(|&count| count as usize).sum();
    handles::take(&mut body, total, neighbors).map(|()| body)
}
