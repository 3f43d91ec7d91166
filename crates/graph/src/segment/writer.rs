//! Checks what an import pushes, hands it to its table's stream, and makes the manifest.

use std::path::Path;
use std::{fs, io};

use zerocopy::IntoBytes;

use super::lists::ListsStream;
use super::nodes::NodesStream;
use super::refusal::{invalid, no_table, require};
use super::rows::RowsStream;
use crate::disk::folder::{FileEntry, FileSet, Folder, Kind};
use crate::disk::layout::{Layout, Progress};
use crate::lists::count::EntryCount;
use crate::lists::merge::width_for;
use crate::lists::sealed::layout::shelf_of;
use crate::lists::sealed::spool::Importer;
use crate::lists::sealing;
use crate::lists::stripe::entry_bytes;
use crate::nodes::imported::ImportedDirectory;
use crate::nodes::life::Life;
use crate::retention::Retention;
use crate::rows::RowsWriter;
use crate::sections::Sections;
use crate::{
    EdgeData, Epoch, Handle, Manifest, NodeId, PartitionId, PendingRemoval, Schema, TableId, Time,
    Wait,
};

/// Writes the files of one partition of an import.
///
/// Each table is a stream in the order of its type's rows, and the streams may be pushed in any interleaving.
/// The methods that name no table are for a graph that has one of each kind.
pub struct SegmentWriter {
    pub(super) schema: Schema,
    partition: PartitionId,
    set: FileSet,
    files: Vec<FileEntry>,
    /// The tables of each kind, in the schema's order.
    pub(super) nodes: Vec<NodesStream>,
    rows: Vec<RowsStream>,
    lists: Vec<ListsStream>,
    stripe_bytes: u64,
}

impl SegmentWriter {
    /// The usual size of a stripe. Merging one takes a fraction of a second, and its columns still
    /// fill huge pages.
    pub const STRIPE_BYTES: u64 = 32 << 20;

    /// The size of a partition's files, assuming that its share of the directory has as many ids as it
    /// has nodes.
    pub fn expected_bytes(schema: &Schema, nodes: u64, entries: u64) -> u64 {
        let of_id = if schema.drops_idle() {
            2 * Life::BYTES as u64
        } else {
            8 + ImportedDirectory::ID_BYTES
        };
        nodes * (RowsWriter::node_bytes(schema) + of_id + 8)
            + entries * entry_bytes(schema, width_for(0))
    }

    /// Starts a partition in `dir`, which is made if need be.
    pub fn create(dir: &Path, schema: &Schema, partition: PartitionId) -> io::Result<Self> {
        Self::with_stripes_of(Self::STRIPE_BYTES, dir, schema, partition)
    }

    /// As [`SegmentWriter::create`], for a partition whose lists are compacted this many bytes at a time.
    pub fn with_stripes_of(
        stripe_bytes: u64,
        dir: &Path,
        schema: &Schema,
        partition: PartitionId,
    ) -> io::Result<Self> {
        fs::create_dir_all(dir)?;
        let (folder, seed) =
            (Folder::new(dir), crate::mix(schema.graph.0) ^ u64::from(partition.0));
        let set =
            FileSet { folder, epoch: Epoch::IMPORT, serial: 0, table: None, seed, durable: false };
        let only = |table| schema.only(table).ok_or_else(no_table);
        let nodes =
            schema.node_types.iter().map(|it| NodesStream::new(schema, &set.of_table(it.table)));
        let rows = schema
            .groups()
            .filter(|it| it.1.dropped.is_none())
            .map(|(_, group)| Ok(RowsStream::new(&only(group.table)?, group.table, &set)));
        let lists = schema.relations.iter().map(|relation| {
            let (own, set) = (only(relation.table)?, set.of_table(relation.table));
            let source = schema.type_index(relation.source).ok_or_else(no_table)?;
            ListsStream::new(own, source, partition, set, stripe_bytes)
        });
        Ok(Self {
            schema: schema.clone(),
            partition,
            files: Vec::new(),
            nodes: nodes.collect(),
            rows: rows.collect::<io::Result<_>>()?,
            lists: lists.collect::<io::Result<_>>()?,
            stripe_bytes,
            set,
        })
    }

    /// Seals the old rows even if their steps are short, so that they need not be indexed in memory.
    pub fn seal_spans(&mut self) {
        self.rows.iter_mut().for_each(|it| it.writer.has_spans = true);
    }

    /// Seals the lists that have times, so that they need not be in memory. Call it before the first list, if all
    /// servers can read such files.
    pub fn seal_lists(&mut self) {
        self.lists.iter_mut().for_each(|it| it.rule = sealing::rule(&it.schema, self.stripe_bytes));
    }

    /// Gives the greatest handle of any node of a type, from which the width of a neighbor follows. Call
    /// it before the first list. Without it, handles must fit in 32 bits.
    pub fn set_largest_handle_of(&mut self, nodes: TableId, largest: Handle) -> io::Result<()> {
        require(largest <= Handle::MAX, "a handle has at most 40 bits")?;
        let at = self.type_index(nodes)?;
        self.nodes[at].largest = largest;
        for lists in self.lists.iter_mut().filter(|lists| lists.source == at) {
            require(lists.writer.slot() == 0, "a list has been written already")?;
            lists.writer.set_width(width_for(largest.0));
        }
        Ok(())
    }

    /// For a graph that drops idle nodes: the time of the latest row or edge of those nodes of a type that are added
    /// next, to the partition or to its directory. A node that it leaves out counts as active at the import's clock.
    /// An end of an edge without a time is never idle, and has [`Time::MAX`].
    pub fn set_activity_of(
        &mut self,
        nodes: TableId,
        mut times: Vec<(Handle, Time)>,
    ) -> io::Result<()> {
        times.sort_unstable();
        self.type_index(nodes).map(|at| self.nodes[at].activity = times)
    }

    /// Adds the next node of a type. In a graph with times it exists from `created` on.
    pub fn push_node_of(&mut self, nodes: TableId, id: NodeId, created: Time) -> io::Result<()> {
        require(id.0 >= 0, "a node's id is negative")?;
        let at = self.type_index(nodes)?;
        let (row, own) = (self.nodes[at].count, &self.nodes[at]);
        let handle = self.schema.owners().handle(self.partition, row.into());
        let fits = handle <= own.largest && row < Schema::MAX_PARTITION_NODES;
        require(fits, "the partition has too many nodes")?;
        let (life, own) = (self.life(at, id, handle), &mut self.nodes[at]);
        own.created.push(self.schema.timed.map_or(Time::MIN, |_| created))?;
        own.count += 1;
        Ok(own.ids.write(if self.schema.drops_idle() { life.as_bytes() } else { id.as_bytes() })?)
    }

    /// Lets a slower feed bring forward the creation of the node that was added last, which is after the clock.
    pub fn set_unborn_of(&mut self, nodes: TableId, created: Time) -> io::Result<()> {
        require(created > self.clock(), "a node waits for a time that has passed")?;
        let at = self.type_index(nodes)?;
        let slot =
            self.nodes[at].count.checked_sub(1).ok_or_else(|| invalid("there is no node yet"))?;
        self.nodes[at].unborn.push_creation(slot, created);
        Ok(())
    }

    /// As [`SegmentWriter::push_rows_of`], for a node that also has rows which are `waiting` for the clock. It lacks
    /// `stored` ones only if it is [unborn](SegmentWriter::set_unborn_of), and the first of the others is then its first.
    pub fn push_waiting_rows_of<'a>(
        &mut self,
        group: TableId,
        (id, created): (NodeId, Time),
        stored: impl ExactSizeIterator<Item = (Time, &'a [u8])>,
        waiting: impl Iterator<Item = (Time, &'a [u8], Wait)>,
    ) -> io::Result<()> {
        let (clock, mut is_first) = (self.clock(), stored.len() == 0);
        let at = self.rows.iter().position(|rows| rows.table == group).ok_or_else(no_table)?;
        let slot = self.rows[at].count;
        self.rows[at].add_node(|writer| {
            if is_first {
                writer.skip();
                return Ok(());
            }
            writer.push(id, stored)
        })?;
        for row in waiting {
            require(row.0 > clock, "a row waits for a time that has passed")?;
            self.rows[at].waiting.push_row((slot, created), row, std::mem::take(&mut is_first));
        }
        require(!is_first, "a node has no row")
    }

    /// Adds the next node's row of a group: each version with its time, oldest first. The first must be no
    /// later than the node's creation.
    pub fn push_rows_of<'a>(
        &mut self,
        group: TableId,
        id: NodeId,
        versions: impl IntoIterator<Item = (Time, &'a [u8])>,
    ) -> io::Result<()> {
        let rows = self.rows.iter_mut().find(|rows| rows.table == group).ok_or_else(no_table)?;
        rows.add_node(|writer| writer.push(id, versions))
    }

    /// Gives the latest `row_time` of the node whose rows were added last, which is `Time::MIN` if they had none.
    /// Call it only if that is before the time of its newest version.
    pub fn set_row_time_of(&mut self, group: TableId, row_time: Time) -> io::Result<()> {
        let rows = self.rows.iter_mut().find(|rows| rows.table == group).ok_or_else(no_table)?;
        let slot = rows.count.checked_sub(1).ok_or_else(|| invalid("no node has rows yet"))?;
        rows.bars.import(slot, row_time);
        Ok(())
    }

    /// Adds the list of the next node of a relation's target. `neighbors` has handles of its source, in the
    /// order of their ids or, with times, in that order. `edges` has their times, attributes and ids. In a
    /// relation without times it may have a `known_at` for each entry, in order, which is [`Time::MIN`] for none.
    pub fn push_list_of(
        &mut self,
        relation: TableId,
        neighbors: &[Handle],
        edges: &EdgeData,
    ) -> io::Result<()> {
        self.push_part_of_list(relation, neighbors, edges, true)
    }

    /// As [`SegmentWriter::push_list_of`], for a list that comes in parts. It ends with the one that `is_last`.
    pub fn push_part_of_list(
        &mut self,
        relation: TableId,
        neighbors: &[Handle],
        edges: &EdgeData,
        is_last: bool,
    ) -> io::Result<()> {
        let clock = self.clock();
        let lists = self.lists.iter_mut().find(|it| it.schema.relation().table == relation);
        let lists = lists.ok_or_else(no_table)?;
        let (schema, slot, largest) =
            (&lists.schema, lists.count(), self.nodes[lists.source].largest);
        let own = schema.owners().handle(self.partition, slot.into());
        require(neighbors.iter().max() <= Some(&largest), "a neighbor's handle is too large")?;
        let last = self.schema.timed.and_then(|it| it.last_edge_ahead).unwrap_or(clock);
        let times = edges.known().iter().copied().chain([last]);
        require(times.is_sorted(), "a list is not in order of time, or is ahead of the clock")?;
        let undated;
        let edges = if schema.relation().is_untimed && edges.known_at.len() == neighbors.len() {
            lists.dates.push(slot, (neighbors, &edges.known_at), clock)?;
            undated = EdgeData { known_at: Vec::new(), ..edges.clone() };
            &undated
        } else {
            edges
        };
        require(edges.fits(neighbors.len(), schema), "a list's edge data do not fit the schema")?;
        schema
            .check_weights(&edges.attrs)
            .map_err(|why| io::Error::new(io::ErrorKind::InvalidInput, why))?;
        let self_loops = neighbors.iter().filter(|&&neighbor| neighbor == own).count() as u64;
        lists.entries += EntryCount { entries: neighbors.len() as u64, self_loops };
        let due = lists.ahead.take_later(clock, (slot, neighbors, edges), schema);
        let (neighbors, edges) = due.as_ref().map_or((neighbors, edges), |it| (it.0, &it.1));
        if lists.rule.is_none() {
            return lists.push_unsealed(neighbors, edges, is_last);
        }
        lists.spool.push(&self.set.folder.dir, (neighbors, edges), (schema, clock), is_last)?;
        if !is_last || shelf_of(slot + 1) == shelf_of(slot) {
            Ok(())
        } else {
            lists.end_shelf(clock, &mut self.files)
        }
    }

    /// Says when each of the entries that are added next was removed, or [`Time::MAX`]. If any of a relation's was, call
    /// this just before each [`SegmentWriter::push_part_of_list`]. The graph must have times.
    pub fn note_removed(
        &mut self,
        relation: TableId,
        entries: (&[Handle], &EdgeData, &[Time]),
    ) -> io::Result<()> {
        require(self.schema.timed.is_some(), "a graph without times has no removed edges")?;
        let (clock, partition) = (self.clock(), self.partition);
        let lists = self.lists.iter_mut().find(|it| it.schema.relation().table == relation);
        let lists = lists.ok_or_else(no_table)?;
        let own = lists.schema.owners().handle(partition, lists.count().into());
        Ok(lists.removed.push((lists.count(), own), entries, clock)?)
    }

    /// Adds a removal that some feed has not reached.
    pub fn push_pending_removal(
        &mut self,
        relation: TableId,
        removal: PendingRemoval,
    ) -> io::Result<()> {
        let clock = self.clock();
        let lists = self.lists.iter_mut().find(|it| it.schema.relation().table == relation);
        Ok(lists.ok_or_else(no_table)?.removed.push_pending(removal, clock)?)
    }

    /// Adds the partition's share of a type's directory, which is each id with its node's handle. Call it
    /// once.
    pub fn write_directory_of(
        &mut self,
        nodes: TableId,
        shard: &[(NodeId, Handle)],
    ) -> io::Result<()> {
        let (owners, at) = (self.schema.owners(), self.type_index(nodes)?);
        let belongs =
            |&(id, _): &(NodeId, Handle)| id.0 >= 0 && owners.shard_of(id) == self.partition;
        require(shard.iter().all(belongs), "an id is of another partition's shard")?;
        let largest = self.nodes[at].largest;
        require(shard.iter().all(|it| it.1 <= largest), "a node's handle is too large")?;
        let set = self.set.of_table(nodes);
        if !self.schema.drops_idle() {
            return Ok(ImportedDirectory::write(
                shard,
                set.create(Kind::Directory),
                &mut self.files,
            )?);
        }
        let mut file = set.create(Kind::Names);
        shard
            .iter()
            .try_for_each(|&(id, handle)| file.write(self.life(at, id, handle).as_bytes()))?;
        Ok(file.finish(&mut self.files)?)
    }

    /// Completes the files. They become a replica, here or where they are sent, by [`Manifest::install`].
    pub fn finish(self) -> io::Result<Manifest> {
        let (epoch, clock) = (Epoch::IMPORT, self.clock());
        let Self { schema, partition, set, mut files, stripe_bytes, .. } = self;
        let (progress, mut serial) = (Progress { epoch, logged: 0, clock }, 0);
        let (mut nodes, mut lists) = (Sections::default(), Sections::default());
        for (own, stream) in schema.node_types.iter().zip(self.nodes) {
            nodes[own.table] = stream.finish(&set.of_table(own.table), clock, &mut files)?;
        }
        for (own, stream) in schema.relations.iter().zip(self.lists) {
            let (layout, last) = stream.finish(nodes[own.target].slots, progress, &mut files)?;
            (lists[own.table], serial) = (layout, serial.max(last));
        }
        for ((own, _), stream) in schema.groups().filter(|it| it.1.dropped.is_none()).zip(self.rows)
        {
            serial = serial.max(stream.finish(nodes[own.table].slots, &set, &mut files)?);
        }
        let layout = Layout {
            logged: 0,
            kept: Retention::new(epoch, []),
            stripe_bytes,
            nodes,
            lists,
            nodes_saved: progress,
            node_ranges: Vec::new(),
            dropped_before: Time::MIN,
            saves_former_since: None,
            waited: None,
            purge: None,
        };
        let save = crate::SaveMark::default();
        files.sort_by_cached_key(FileEntry::table);
        let manifest =
            Manifest { schema, partition, epoch, files, layout, save, serial, uploaded_as: None };
        require(
            manifest.is_sound(),
            "the schema is over a limit, or the directory was written twice",
        )?;
        Ok(manifest)
    }

    fn clock(&self) -> Time {
        self.schema.timed.map_or(Time::MIN, |timed| timed.first_clock)
    }

    fn type_index(&self, nodes: TableId) -> io::Result<usize> {
        self.schema.node_types.iter().position(|it| it.table == nodes).ok_or_else(no_table)
    }

    fn life(&self, of_type: usize, id: NodeId, handle: Handle) -> Life {
        let all = &self.nodes[of_type].activity;
        let active = all.binary_search_by_key(&handle, |it| it.0).map(|at| all[at].1);
        Life { id, handle, born: Epoch::IMPORT, active: active.unwrap_or(self.clock()) }
    }
}
