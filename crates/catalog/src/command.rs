//! What the catalog can be asked to do, and what it answers.
//!
//! A proposal can be lost, delayed or sent twice, so every command is safe to repeat: a repeat either
//! gives the same answer or is refused and changes nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use shoal_protocol::ServerId;
use shoal_protocol::history::Mark;
use shoal_protocol::status::ClockStatus;
use shoal_protocol::version::{Level, Versions};
use shoal_types::{ColumnSet, Dtype, Epoch, GraphId, PartitionId, Position, Schema, TableId};

use crate::backups::{Key, Page, PageRequest, Resume};
use crate::{
    BookmarkMove, ClusterId, Digest, Graph, Homes, Incarnation, Listing, Move, PartitionSet,
    Receipt, Refusal, Standing, Unsettled, WriteId, WriteTimes,
};

/// One entry of the Raft log. All the writes that it commits make one epoch.
#[derive(Clone, Debug)]
pub struct Entry<C = Command> {
    /// The time that the leader measured since its previous entry, or zero for its first.
    pub elapsed: Duration,
    /// The retention time, as the leader is configured: how long an epoch stays readable after a newer
    /// one has replaced it.
    pub retention: Duration,
    /// A random number that the leader drew for its term. It tells this term from any other, even from
    /// one with the same Raft term number after the members' disks were restored from older copies.
    pub leader: u64,
    /// The commands. Each is accepted or refused independently of the others.
    pub commands: Vec<C>,
}
shoal_wire::message! { Entry<C> { 1: elapsed, 2: retention, 3: leader, 4: commands } }

/// One request to the catalog.
#[derive(Clone, Debug, PartialEq)]
pub enum Command {
    /// Names the cluster and its first servers, whose ids are their places in the list.
    Found {
        /// The new cluster's identity.
        cluster: ClusterId,
        /// The addresses of the first servers.
        addresses: Vec<String>,
    },
    /// Starts a new history, because epochs may have been lost.
    Restore {
        /// The cluster's new identity.
        cluster: ClusterId,
        /// What is to be added to [`Layout::overruled`](crate::Layout::overruled).
        overruled: BTreeMap<ClusterId, Vec<String>>,
    },
    /// Puts an address on the roster, or lets a server that is being drained or was removed serve
    /// again. Gives [`Outcome::Added`].
    Add {
        /// Where the server is reached.
        address: String,
    },
    /// A server has started, and takes its next incarnation. Gives [`Outcome::Started`].
    Start {
        /// The server that starts.
        server: ServerId,
        /// The server's previous incarnation. The command is refused if that is out of date, so a late
        /// request from a dead process changes nothing.
        after: Incarnation,
        /// The server's zone: the rack or other group of machines that may fail together with it.
        zone: Option<String>,
        /// The format versions that its program supports. They must include the one in use.
        versions: Versions,
        /// The memory that its process can have.
        memory_bytes: u64,
        /// The level of its program, which must be at least the one in use. Members of level 0 can read only a zero, so see
        /// [`Layout::level_to_declare`](crate::Layout::level_to_declare).
        level: Level,
    },
    /// Begins to use the newest format version that every server on the roster supports.
    Upgrade,
    /// Begins to use a level.
    RaiseLevel {
        /// The level.
        level: Level,
        /// The starts that have been seen to have it. They must include the latest of every server on the roster.
        runs: Vec<Receipt>,
    },
    /// The leader has stopped hearing from a server, or hears from it again.
    SetSilent {
        /// The server.
        server: ServerId,
        /// Whether it is silent.
        silent: bool,
    },
    /// A server says whether it has the disk and memory for another replica.
    SetShortOfSpace {
        /// The server that reports this.
        by: Receipt,
        /// True if it lacks them.
        short: bool,
    },
    /// A server says that its limit on memory has changed since it started.
    SetMemory {
        /// The server that reports this.
        by: Receipt,
        /// The new limit.
        bytes: u64,
    },
    /// Says how much the graph may have ahead of its clock, as far as a server's free memory goes. It needs
    /// `Level::ROOM_AHEAD`.
    SetRoomAhead {
        /// The server that reports this.
        by: Receipt,
        /// See [`Server::news_of_room_ahead`](crate::Server::news_of_room_ahead).
        bytes: u64,
    },
    /// Marks a server as lost, as giving up its replicas (draining), or as removed.
    SetStanding {
        /// The server.
        server: ServerId,
        /// Its new status.
        standing: Standing,
    },
    /// Places the partitions of a graph that is about to be uploaded. Gives [`Outcome::Placed`].
    ///
    /// If it is sent again with the same fingerprint and schema, the import is resumed, and the graph
    /// keeps the id that it got first. If either differs, it replaces an import that was never
    /// committed.
    BeginImport {
        /// The graph's schema, with a new id.
        schema: Schema,
        /// A hash of the input and of the options that shape the files.
        fingerprint: u64,
        /// How many partitions fit on a server with room to spare. It is zero if servers take no readers.
        width: u32,
    },
    /// Commits an import, so that the uploaded graph becomes epoch 1.
    CommitImport {
        /// The import that was begun.
        graph: GraphId,
        /// Every partition, in order.
        partitions: Vec<ImportedPartition>,
        /// The edges imported.
        edges: u64,
    },
    /// Forgets an import that was begun and not committed.
    AbortImport(GraphId),
    /// Makes a stored write part of the next epoch. Gives [`Outcome::Committed`].
    Commit(Commit),
    /// Looks up a write's key and changes nothing. If a write with that key has been committed, the
    /// answer is the one that committing it again would get. Otherwise it is [`Outcome::Done`].
    Recall {
        /// As in [`Commit`].
        key: Digest,
        /// As in [`Commit`].
        contents: Digest,
    },
    /// Moves the graph's clock forward to this time, unless it is there already. If the entry has
    /// no writes, this makes an epoch of its own. Gives [`Outcome::Clock`].
    MoveClock(shoal_types::Time),
    /// Moves the clock as far as a write would that finds no room. From format version 13 on.
    Stalled {
        /// The name of the write's bookmark.
        bookmark: Option<String>,
        /// The write's earliest time.
        at: shoal_types::Time,
    },
    /// Changes nothing. Gives [`Outcome::Bookmark`].
    ReadBookmark(String),
    /// Keeps an epoch readable under a name.
    Pin {
        /// The name, which no other epoch may have.
        name: String,
        /// An epoch that is still readable.
        epoch: Epoch,
        /// Chosen at random for the call and kept in its retries, so that it takes effect only once.
        nonce: u64,
        /// As in [`Command::Unpin`].
        known_version: Option<u64>,
    },
    /// Forgets a pin, if it exists.
    Unpin {
        /// The pin's name.
        name: String,
        /// Chosen at random for the call and kept in its retries, so that it takes effect only once.
        nonce: u64,
        /// The version of the layout that the caller knew. The command is refused if its subject has changed since.
        known_version: Option<u64>,
    },
    /// Orders the replicas of some partitions to [save](crate::Saves) the newest epoch. A save whose number has
    /// been used is passed over.
    Save {
        /// A server that holds the partitions.
        by: Receipt,
        /// At most one for each partition.
        saves: Vec<crate::Save>,
    },
    /// Reports the epochs that a server's replicas have saved to disk, so that the log before them can
    /// be dropped.
    Checkpointed {
        /// The server that reports this.
        by: Receipt,
        /// For each replica, the epoch of its durable checkpoint.
        checkpoints: Vec<(PartitionId, Epoch)>,
    },
    /// Begins a *move*, which builds another replica of a partition on a server called its target.
    /// In an unfinished import, the move is made at once.
    BeginMove {
        /// The partition.
        partition: PartitionId,
        /// The replica that the new one will replace, unless the partition has too few.
        from: Option<ServerId>,
        /// Where the new one is built.
        to: ServerId,
    },
    /// Makes these the only partitions of which a server has [readers](crate::readers). It leaves alone
    /// those in which the server votes.
    SetReaders {
        /// The server.
        server: ServerId,
        /// The partitions.
        partitions: Vec<PartitionId>,
    },
    /// A server says how many replicas it has room to spare for, and which of its readers can answer.
    Offer {
        /// The server that reports this.
        by: Receipt,
        /// Voters count too.
        places: u32,
        /// The partitions of those readers.
        ready: Vec<PartitionId>,
    },
    /// Gives up a move, whose target cannot finish it.
    CancelMove {
        /// The partition.
        partition: PartitionId,
        /// The move that is meant.
        moving: Move,
    },
    /// The target of a move can serve, and so takes the old replica's place.
    FinishMove {
        /// The target.
        by: Receipt,
        /// The partition.
        partition: PartitionId,
        /// The target has every write up to this epoch on its disk. It must be at least
        /// [`Move::since`], the newest epoch when the move began.
        durable: Epoch,
    },
    /// As [`Command::Commit`], for a write with nodes that may or may not exist by now, because another
    /// write may have created them or they may have been dropped as idle. The [`Listing`] names those
    /// nodes, and the catalog decides which of them exist.
    Settle(Commit, Listing),
    /// Sends some of the nodes of a [`Command::Settle`] ahead of it, when they do not all fit in one
    /// command.
    List {
        /// As [`Commit::write`].
        write: WriteId,
        /// The number of this command among those that the write sends ahead, from zero.
        piece: u32,
        /// At most [`Listing::COMMAND_NODES`].
        nodes: Arc<Vec<Unsettled>>,
    },
    /// Asks that any write that creates one of these nodes puts it in the given partition, its *home*.
    /// This holds until the write with this key is committed, or for ten seconds at most. Gives
    /// [`Outcome::Homes`].
    Claim {
        /// As [`Commit::key`].
        key: Digest,
        /// Each node with its partition. There are at most [`Listing::COMMAND_NODES`].
        homes: Arc<Homes>,
        /// The gateway looked up each of these nodes at this epoch or a later one.
        looked: Epoch,
    },
    /// Changes nothing. Gives [`Outcome::Bookmarks`].
    ListBookmarks,
    /// Makes sure that a writer's call is never committed. It is refused if the key has been committed.
    Withdraw {
        /// As [`Commit::key`].
        key: Digest,
        /// The random number that the writer gave the call.
        call: u64,
    },
    /// Lets a write commit although another call with its key has been withdrawn.
    Admit {
        /// As [`Commit::key`].
        key: Digest,
        /// The random number that the writer gave the call, or zero.
        call: u64,
        /// As [`Commit::write`].
        write: WriteId,
    },
    /// Asks about a key whose write has not been read. If a write with that key has been committed, the
    /// answer is [`Refusal::KeyReused`](crate::Refusal::KeyReused), and the key is kept for another
    /// hour.
    Prolong {
        /// As [`Commit::key`].
        key: Digest,
    },
    /// Removes the log's oldest records, as far as a majority of their replicas has saved them. A replica
    /// that has not must then copy a peer's files. The writes of a partition without a majority stay, but
    /// do not keep later ones in the log.
    CutLog {
        /// The last epoch to remove.
        through: Epoch,
    },
    /// Expires epochs before their time, unless they are pinned, so that the log need not keep their clocks for a partition
    /// without a majority. It expires none that the log still holds whole. From format version 15 on.
    Expire {
        /// The first epoch to keep.
        before: Epoch,
    },
    /// Gives bookmarks these values in a graph whose import is not committed yet, so that they appear
    /// together with the graph.
    ImportBookmarks(Vec<(String, Vec<u8>)>),
    /// Likewise gives it the clock and the feeds of the graph that was exported. It needs format version 13.
    ImportClock(ClockStatus),
    /// Declares the writers whose times the graph's clock follows, in place of any earlier ones.
    SetFeeds {
        /// The bookmark under which each writes.
        names: Vec<String>,
        /// A feed that writes nothing for this long holds nothing back.
        idle_after: Duration,
        /// Chosen at random for the call and kept in its retries, so that it takes effect only once.
        nonce: u64,
        /// As in [`Command::Unpin`].
        known_version: Option<u64>,
    },
    /// Says that a writer which has been held up is trying again. It is refused if its commit
    /// would have to wait.
    Retry {
        /// The name of the write's bookmark.
        bookmark: Option<String>,
        /// As [`WriteTimes::latest`].
        latest: shoal_types::Time,
        /// As [`Commit::active_since`], but for all of the write's nodes, if they have been looked up.
        active_since: Option<shoal_types::Time>,
    },
    /// Changes nothing. Gives [`Outcome::ClockStatus`].
    ReadClock,
    /// Keeps every feed from going idle until the next restore. A restore puts this in place of the first
    /// epoch that it gives up, so that the rest of the old log cannot make an epoch by moving the clock.
    PauseFeeds,
    /// Changes a group of features, in a new epoch. It is answered with [`Outcome::Group`].
    ChangeFeatures {
        /// The name of the type.
        node_type: String,
        /// The name of the group.
        name: String,
        /// What becomes of it.
        change: GroupChange,
        /// As in [`Command::Pin`].
        nonce: u64,
        /// As in [`Command::Unpin`].
        known_version: Option<u64>,
    },
    /// Adds a type of node or a relation, in a new epoch. It is answered with [`Outcome::Group`].
    AddType {
        /// What to add.
        addition: shoal_types::Addition,
        /// As in [`Command::Pin`].
        nonce: u64,
    },
    /// Changes the window or the row step, in a new epoch. It is answered with [`Outcome::Rules`].
    ChangeRules {
        /// What to change.
        change: shoal_types::RuleChange,
        /// As in [`Command::Pin`].
        nonce: u64,
        /// As in [`Command::Unpin`].
        known_version: Option<u64>,
    },
    /// Says that a hidden group is about to get rows up to this time. Those do not move the clock.
    NoteBackfill(shoal_types::Time),
    /// Reads the log for a backup. This and the next two need format 15.
    ReadPage(PageRequest),
    /// Reads some of the keys of the writes up to this one, ending with its own.
    ReadKeys(Position),
    /// Makes an unfinished import go on from the epoch of a backup.
    Resume(Resume),
    /// Has the servers purge the [erasures](crate::Erasures) up to this epoch as soon as they can.
    Purge(Epoch),
    /// A server reports the last erasure of which its files have nothing.
    Purged {
        /// The server that reports this.
        by: Receipt,
        /// The erasure's epoch.
        epoch: Epoch,
    },
    /// The string ids of the erasure with this epoch have been erased too.
    Unnamed(Epoch),
    /// See [`Notice`](crate::Notice).
    Erasing(crate::Notice),
}
shoal_wire::oneof! {
    Command {
        1: Found { 1: cluster, 2: addresses }, 2: Restore { 1: cluster, 2: overruled },
        3: Add { 1: address }, 4: Start { 1: server, 2: after, 3: zone, 4: versions, 5: memory_bytes, 1390: level },
        5: Upgrade, 390: RaiseLevel { 1: level, 2: runs },
        6: SetSilent { 1: server, 2: silent }, 7: SetShortOfSpace { 1: by, 2: short },
        8: SetStanding { 1: server, 2: standing }, 9: BeginImport { 1: schema, 2: fingerprint, 3: width },
        10: CommitImport { 1: graph, 2: partitions, 3: edges }, 11: AbortImport(1: it),
        12: Commit(1: it), 13: Recall { 1: key, 2: contents }, 14: MoveClock(1: it),
        15: ReadBookmark(1: it), 16: Pin { 1: name, 2: epoch, 3: nonce, 4: known_version },
        17: Unpin { 1: name, 2: nonce, 3: known_version }, 18: Checkpointed { 1: by, 2: checkpoints },
        82: SetMemory { 1: by, 2: bytes }, 450: SetRoomAhead { 1: by, 2: bytes },
        80: SetReaders { 1: server, 2: partitions }, 81: Offer { 1: by, 2: places, 3: ready },
        40: Save { 1: by, 2: saves },
        19: BeginMove { 1: partition, 2: from, 3: to }, 20: CancelMove { 1: partition, 2: moving },
        21: FinishMove { 1: by, 2: partition, 3: durable }, 22: Settle(1: a, 2: b),
        23: List { 1: write, 2: piece, 3: nodes }, 24: Claim { 1: key, 2: homes, 3: looked },
        25: ListBookmarks, 26: Withdraw { 1: key, 2: call },
        27: Admit { 1: key, 2: call, 3: write }, 28: Prolong { 1: key }, 29: CutLog { 1: through },
        230: Expire { 1: before },
        30: ImportBookmarks(1: it), 31: ImportClock(1: it),
        50: SetFeeds { 1: names, 2: idle_after, 3: nonce, 4: known_version }, 51: Retry { 1: bookmark, 2: latest, 200: active_since },
        52: ReadClock, 53: PauseFeeds, 54: Stalled { 1: bookmark, 2: at },
        70: ChangeFeatures { 1: node_type, 2: name, 3: change, 4: nonce, 5: known_version },
        71: ChangeRules { 1: change, 2: nonce, 3: known_version }, 72: NoteBackfill(1: it),
        300: AddType { 1: addition, 2: nonce },
        250: ReadPage(1: it), 251: ReadKeys(1: it), 252: Resume(1: it),
        280: Purge(1: it), 281: Purged { 1: by, 2: epoch }, 282: Unnamed(1: it),
        460: Erasing(1: it),
    }
}

/// What becomes of a group of features.
#[derive(Clone, Debug, PartialEq)]
pub enum GroupChange {
    /// It is added, with this shape.
    Add(ColumnSet, Dtype),
    /// It is added, but hidden until it has been backfilled. It replaces any hidden group of its name.
    Hide(ColumnSet, Dtype),
    /// The same, and no write may give it a row that is earlier than one of the writes before. It needs format 13.
    /// From format 15 on, it may have its [column of times](shoal_types::Group::time_column).
    HideInOrder(ColumnSet, Dtype, Option<String>),
    /// The hidden group in this table is shown.
    Show(TableId),
    /// It is dropped. If no group that is shown has the name, a hidden one is.
    Drop,
    /// The hidden group in this table is dropped.
    Abandon(TableId),
}
shoal_wire::oneof! {
    GroupChange {
        1: Add(1: a, 2: b), 2: Hide(1: a, 2: b), 3: Show(1: it), 4: Drop, 5: Abandon(1: it),
        6: HideInOrder(1: a, 2: b, 210: c)
    }
}

impl Command {
    /// The write that this command commits, if any.
    pub fn commit(&self) -> Option<&Commit> {
        match self {
            Self::Commit(commit) | Self::Settle(commit, _) => Some(commit),
            _ => None,
        }
    }
}

/// A write whose parts are stored.
#[derive(Clone, Debug, PartialEq)]
pub struct Commit {
    /// The name under which the parts are stored.
    pub write: WriteId,
    /// The digest of the key that the writer gave the write, so that it is applied once however often
    /// it is sent.
    pub key: Digest,
    /// The digest of what the writer sent.
    pub contents: Digest,
    /// The partitions that have a part.
    pub partitions: PartitionSet,
    /// The servers that have synced *all* of this write's parts for the partitions that they hold.
    pub receipts: crate::Receipts,
    /// The [version](crate::Layout::version) of the replicas' placement by which the gateway sent out
    /// the parts. A server's receipt does not count for a partition that it has been given since.
    pub layout: u64,
    /// Every node that the write names has had a row or an edge at this time or later, apart from its
    /// new nodes and those that a [`Command::Settle`] lists. While this time is in the window, the
    /// catalog knows that none of them has been dropped as idle.
    pub active_since: shoal_types::Time,
    /// The edges in it.
    pub edges: u64,
    /// The rows that the writer gave. The leader limits those of one epoch.
    pub rows: u64,
    /// Whether writers are waiting to send more, so that the leader should make epochs more often.
    pub urgent: bool,
    /// Whether it is a small write of high priority, for which the leader makes an epoch almost at once.
    pub express: bool,
    /// Whether it may use the room ahead of the clock that is kept for writes of high priority.
    pub has_own_room: bool,
    /// The bookmark that it moves, if any.
    pub bookmark: Option<BookmarkMove>,
    /// Its times, if the writer gave any.
    pub times: Option<WriteTimes>,
    /// Whether it has a row, and an edge, for which the writer gave no time of any kind. A backfill has neither.
    pub has_undated_rows: bool,
    /// See `has_undated_rows`.
    pub has_undated_edges: bool,
    /// Whether each of its rows has a `row_time`, and no other `known_at`.
    pub has_punctual_rows: bool,
    /// The edges that it asks to remove.
    pub removals: u64,
    /// Whether one of those has no `known_at`.
    pub has_undated_removals: bool,
    /// The last erasure that is known not to concern its nodes as they were looked up.
    pub erased: Epoch,
    /// Set if it is a step of an erasure.
    pub erases: Option<crate::ErasingStep>,
    /// Whether it creates nodes whose strings are erased. It is then refused in any case, and with [`Refusal::Unnamed`] if
    /// nothing else is wrong with it.
    pub lacks_strings: bool,
    /// The groups of features that it writes, each with whether it is being [backfilled](shoal_types::Group::shown).
    /// The write is refused if that has changed, or the group has been dropped.
    pub groups: Vec<(TableId, bool)>,
    /// The earliest and the latest time of its rows, if it is a backfill.
    pub backfilled: Option<(shoal_types::Time, shoal_types::Time)>,
}
shoal_wire::message! {
    Commit {
        1: write, 2: key, 3: contents, 4: partitions, 5: receipts, 6: layout, 7: active_since,
        8: edges, 9: rows, 10: urgent, 330: express, 1330: has_own_room, 11: bookmark, 12: times,
        20: groups, 25: backfilled, 200: has_undated_rows, 201: has_undated_edges, 1270: removals,
        1271: has_undated_removals, 1280: erased, 1281: erases, 1460: lacks_strings, 520: has_punctual_rows
    }
}

/// One uploaded partition.
#[derive(Clone, Debug, PartialEq)]
pub struct ImportedPartition {
    /// The digest of its manifest.
    pub manifest: Digest,
    /// The servers that have installed it.
    pub receipts: Vec<Receipt>,
    /// How many nodes it has of each type, in the schema's order.
    pub nodes: Vec<u64>,
}
shoal_wire::message! { ImportedPartition { 1: manifest, 2: receipts, 3: nodes } }

/// Where a write appears.
#[derive(Clone, Copy, Debug, Eq)]
pub struct Ack {
    /// The first epoch that holds it.
    pub epoch: Epoch,
    /// Its place in the order of all writes.
    pub position: Position,
    /// Identifies the history that the epoch belongs to, since a restore can use its number again.
    pub mark: Mark,
    /// The graph's clock just before this write, if the graph has times. Nothing in the write became known
    /// earlier than this.
    pub clock: Option<shoal_types::Time>,
    /// Whether the graph has had feeds, so that earlier writes may have had later times than `clock`.
    pub has_feeds: bool,
    /// If the graph has had feeds, a time after which every written row is [punctual](Commit::has_punctual_rows), if the catalog knows one.
    pub punctual_after: Option<shoal_types::Time>,
}
shoal_wire::message! { Ack { 1: epoch, 2: position, 3: mark, 4: clock, 5: has_feeds, 520: punctual_after } }

/// A write that is sent again gets an equal acknowledgement, although `punctual_after` may have moved on.
impl PartialEq for Ack {
    fn eq(&self, other: &Self) -> bool {
        let lasting = |&Self { epoch, position, mark, clock, has_feeds, punctual_after: _ }| {
            (epoch, position, mark, clock, has_feeds)
        };
        lasting(self) == lasting(other)
    }
}

/// The catalog's answer to one command.
pub type Verdict = Result<Outcome, Refusal>;

/// What an accepted command did.
#[derive(Clone, Debug, PartialEq)]
pub enum Outcome {
    /// The command was carried out.
    Done,
    /// The address is on the roster under this id.
    Added(ServerId),
    /// The process has an incarnation.
    Started {
        /// The number that its receipts must carry.
        incarnation: Incarnation,
        /// The newest epoch when the start was recorded.
        epoch: Epoch,
    },
    /// Where each partition is to be uploaded.
    Placed(Graph),
    /// The write is committed, by this command or by an earlier one with the same key.
    Committed(Ack),
    /// The graph's clock is now at this time.
    Clock(shoal_types::Time),
    /// What the bookmark holds, which is nothing if it does not exist.
    Bookmark(Vec<u8>),
    /// The [`Command::Claim`] is accepted, except that these nodes must go to the partitions given
    /// here, because another write chose first.
    Homes(Homes),
    /// Every bookmark, as the writes up to this epoch left it.
    Bookmarks(Epoch, BTreeMap<String, Vec<u8>>),
    /// The graph's clock and its feeds.
    ClockStatus(ClockStatus),
    /// The group of features that was changed, and the epoch that has the change.
    Group(TableId, Epoch),
    /// An epoch that has the rules that were asked for.
    Rules(Epoch),
    /// What a backup has asked for.
    Page(Box<Page>),
    /// The keys of some writes, oldest first.
    Keys(Vec<Key>),
}
shoal_wire::oneof! {
    Outcome {
        1: Done, 2: Added(1: it), 3: Started { 1: incarnation, 2: epoch }, 4: Placed(1: it),
        5: Committed(1: it), 6: Clock(1: it), 7: Bookmark(1: it), 8: Homes(1: it),
        9: Bookmarks(1: a, 2: b), 20: ClockStatus(1: it), 30: Group(1: a, 2: b), 31: Rules(1: it),
        250: Page(1: it), 251: Keys(1: it),
    }
}
