//! Building an imported partition, in memory that does not depend on its size.

use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use zerocopy::IntoBytes;

use crate::disk::folder::{FileEntry, FileSet, FileWriter, Folder, Kind};
use crate::disk::layout::{ListsLayout, Progress, Totals};
use crate::lists::count::EntryCount;
use crate::lists::merge::width_for;
use crate::lists::stripe::entry_bytes;
use crate::lists::writer::{ListsWriter, Plan};
use crate::nodes::created::CreatedWriter;
use crate::nodes::files::save_timeline;
use crate::nodes::imported::ImportedDirectory;
use crate::nodes::life::Life;
use crate::nodes::timeline::Moment;
use crate::retention::Retention;
use crate::rows::RowsWriter;
use crate::{EdgeData, Epoch, Handle, Manifest, NodeId, PartitionId, Repeats, Schema, Time};

/// The target size of a stripe. Merging one takes a fraction of a second, and its columns still
/// fill huge pages.
const STRIPE_BYTES: u64 = 32 << 20;

/// Writes the files of one partition of an import.
///
/// Nodes and lists are two streams, each in row order, which may be pushed in any interleaving.
pub struct SegmentWriter {
    schema: Schema,
    partition: PartitionId,
    set: FileSet,
    files: Vec<FileEntry>,
    rows: RowsWriter,
    /// The file of the nodes' ids. If the graph drops idle nodes it has a whole [`Life`] for each,
    /// which includes the time of the node's latest row or edge.
    nodes: FileWriter,
    created: CreatedWriter,
    node_count: u32,
    activity: Arc<Vec<Time>>,
    lists: ListsWriter,
    stripe_bytes: u64,
    entries: EntryCount,
    sorted: Vec<Handle>,
    /// No neighbor has a greater handle.
    largest: Handle,
}

impl SegmentWriter {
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
        Self::with_stripes_of(STRIPE_BYTES, dir, schema, partition)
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
        let set = FileSet { folder, epoch: Epoch::IMPORT, serial: 0, seed, durable: false };
        let kept = Retention::new(Epoch::IMPORT, []);
        let plan = Plan {
            schema: schema.clone(),
            stripe_bytes,
            width: width_for(0),
            kept,
            horizon: Time::MIN,
        };
        let (nodes, created) = match schema.drops_idle() {
            true => (Kind::Slots, Kind::Created),
            false => (Kind::Ids, Kind::ImportedCreated),
        };
        Ok(Self {
            schema: schema.clone(),
            partition,
            files: Vec::new(),
            rows: RowsWriter::new(schema, set.clone()),
            nodes: set.create(nodes),
            created: CreatedWriter::new(set.create(created)),
            node_count: 0,
            activity: Arc::default(),
            lists: ListsWriter::new(plan, 0, &set)?,
            stripe_bytes,
            entries: EntryCount::default(),
            sorted: Vec::new(),
            largest: Handle::imported(Handle::MAX_INDEX),
            set,
        })
    }

    /// Gives the greatest handle of any node of the graph, from which the width of a neighbor follows. Call
    /// it before the first list. Without it, handles must fit in 32 bits.
    pub fn set_largest_handle(&mut self, largest: Handle) -> io::Result<()> {
        require(largest <= Handle::MAX, "a handle has at most 40 bits")?;
        require(self.lists.slot() == 0, "a list has been written already")?;
        self.largest = largest;
        self.lists.set_width(width_for(largest.0));
        Ok(())
    }

    /// For a graph that drops idle nodes: the time of the latest row or edge of every node of the graph,
    /// by handle. Call it first. A node that it leaves out counts as active at the import's clock.
    pub fn set_activity(&mut self, times: Arc<Vec<Time>>) {
        self.activity = times;
    }

    /// Adds the next node, with a row that is older than every edge.
    pub fn push_node(&mut self, id: NodeId, row: &[u8]) -> io::Result<()> {
        self.push_node_versions(id, [(Time::MIN, row)])
    }

    /// Adds the next node, with each version of its row and that version's time, oldest first. The node
    /// is created at the time of the first.
    pub fn push_node_versions<'a>(
        &mut self,
        id: NodeId,
        versions: impl IntoIterator<Item = (Time, &'a [u8])>,
    ) -> io::Result<()> {
        require(id.0 >= 0, "a node's id is negative")?;
        let life = self.life(id, self.handle_of(self.node_count)?);
        let mut versions = versions.into_iter().peekable();
        let created = versions
            .peek()
            .filter(|_| self.schema.timed.is_some())
            .map_or(Time::MIN, |first| first.0);
        self.rows.push(id, versions)?;
        self.created.push(created)?;
        self.node_count += 1;
        Ok(self.nodes.write(if self.schema.drops_idle() {
            life.as_bytes()
        } else {
            id.as_bytes()
        })?)
    }

    /// Adds the next node's list. `neighbors` has their handles, in the order of their ids.
    pub fn push_list(&mut self, neighbors: &[Handle]) -> io::Result<()> {
        self.push_list_with(neighbors, &EdgeData::default())
    }

    /// Adds the next node's list, with its entries' times, attributes and ids. Times must not decrease.
    pub fn push_list_with(&mut self, neighbors: &[Handle], edges: &EdgeData) -> io::Result<()> {
        let own = self.handle_of(self.lists.slot())?;
        require(neighbors.iter().max() <= Some(&self.largest), "a neighbor's handle is too large")?;
        require(
            edges.fits(neighbors.len(), &self.schema),
            "a list's edge data do not fit the schema",
        )?;
        let times = edges.known().iter().copied().chain([self.clock()]);
        require(times.is_sorted(), "a list is not in order of time, or is ahead of the clock")?;
        let self_loops = neighbors.iter().filter(|&&neighbor| neighbor == own).count() as u64;
        self.entries += EntryCount { entries: neighbors.len() as u64, self_loops };

        self.lists.begin_list(|| {
            self.set.serial += 1;
            self.set.clone()
        })?;
        self.lists.push(neighbors.iter().copied(), edges)?;
        edges.known().first().into_iter().for_each(|&time| self.lists.note_oldest(time));
        if self.schema.repeats() == Repeats::Merge {
            neighbors.clone_into(&mut self.sorted);
            self.sorted.sort_unstable();
            self.lists.push_members(self.sorted.iter().copied())?;
        }
        Ok(self.lists.end_list(&[], &[])?)
    }

    /// Adds the partition's share of the directory, which is each id with its node's handle. Call it
    /// once.
    pub fn write_directory(&mut self, shard: &[(NodeId, Handle)]) -> io::Result<()> {
        let owners = self.schema.owners();
        let belongs =
            |&(id, _): &(NodeId, Handle)| id.0 >= 0 && owners.shard_of(id) == self.partition;
        require(shard.iter().all(belongs), "an id is of another partition's shard")?;
        require(shard.iter().all(|it| it.1 <= self.largest), "a node's handle is too large")?;
        // The file's name must not depend on how many stripes came before it.
        let set = FileSet { serial: 0, ..self.set.clone() };
        if !self.schema.drops_idle() {
            return Ok(ImportedDirectory::write(
                shard,
                set.create(Kind::Directory),
                &mut self.files,
            )?);
        }
        let mut file = set.create(Kind::Names);
        shard.iter().try_for_each(|&(id, handle)| file.write(self.life(id, handle).as_bytes()))?;
        Ok(file.finish(&mut self.files)?)
    }

    /// Completes the files. They become a replica, here or where they are sent, by [`Manifest::install`].
    pub fn finish(self) -> io::Result<Manifest> {
        let (epoch, clock) = (Epoch::IMPORT, self.clock());
        let Self { schema, partition, set, mut files, node_count, entries, .. } = self;
        require(node_count == self.lists.slot(), "there are not as many lists as nodes")?;
        self.nodes.finish(&mut files)?;
        self.created.finish(&mut files)?;
        save_timeline(&[Moment { epoch, clock, nodes: node_count.into() }], &set, &mut files)?;
        let progress = Progress { epoch, logged: 0, clock };
        let stripes = self.lists.finish(&mut files)?;
        let serial = self.rows.finish(&mut files)?.max(set.serial);
        let lists = ListsLayout {
            imported: node_count,
            totals: Totals { slots: node_count, entries, logged: 0 },
            expired: EntryCount::default(),
            kept: Retention::new(epoch, []),
            stripe_bytes: self.stripe_bytes,
            stripes: stripes.into_iter().map(|stripe| (stripe, progress)).collect(),
            nodes: progress,
            dropped_before: Time::MIN,
        };
        let save = crate::SaveMark::default();
        files.sort_by_key(FileEntry::table);
        let manifest =
            Manifest { schema, partition, epoch, files, lists, save, serial, uploaded_as: None };
        require(
            manifest.is_sound(),
            "the schema is over a limit, or the directory was written twice",
        )?;
        Ok(manifest)
    }

    fn clock(&self) -> Time {
        self.schema.timed.map_or(Time::MIN, |timed| timed.first_clock)
    }

    fn handle_of(&self, row: u32) -> io::Result<Handle> {
        let handle = self.schema.owners().handle(self.partition, row.into());
        let fits = handle <= self.largest && row < Schema::MAX_PARTITION_NODES;
        require(fits, "the partition has too many nodes").map(|()| handle)
    }

    fn life(&self, id: NodeId, handle: Handle) -> Life {
        let active = self.activity.get(handle.0 as usize).copied().unwrap_or(self.clock());
        Life { id, handle, born: Epoch::IMPORT, active }
    }
}

fn invalid(problem: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, problem)
}

fn require(condition: bool, problem: &str) -> io::Result<()> {
    if condition { Ok(()) } else { Err(invalid(problem)) }
}
