//! Building an imported partition, in memory that does not depend on its size.

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};
use std::path::Path;

use super::base::Node;
use super::directory::{Directory, MEAN_IDS};
use super::folder::{FileEntry, FileSet, Folder, Kind};
use super::lists::{LINE_ENTRIES, ListsWriter};
use super::manifest::{Layout, MAX_COUNT, Manifest, Tally};
use super::table::{Record, TableWriter};
use crate::machine::LINE_BYTES;
use crate::retention::Retention;
use crate::rows::RowsWriter;
use crate::{Epoch, Handle, NodeId, PartitionId, Repeats, Schema, Time};

/// Writes the files of one partition of an import.
///
/// Nodes and lists are two streams, each in row order, which may be pushed in any interleaving.
pub struct SegmentWriter {
    schema: Schema,
    partition: PartitionId,
    set: FileSet,
    files: Vec<FileEntry>,
    rows: RowsWriter,
    lists: ListsWriter,
    members: ListsWriter,
    sorted: Vec<u32>,
    /// The two halves of each node's record, which meet in `finish`.
    ids: Spill,
    degrees: Spill,
    self_loops: u64,
}

impl SegmentWriter {
    /// The size of the files of a partition whose shard has as many ids as it has nodes.
    pub fn expected_bytes(schema: &Schema, nodes: u64, entries: u64) -> u64 {
        let copies = if schema.repeats == Repeats::Merge { 2 } else { 1 };
        let lines = nodes.div_ceil(Node::PER_LINE)
            + nodes.div_ceil(MEAN_IDS as u64)
            + copies * entries.div_ceil(LINE_ENTRIES as u64);
        nodes * RowsWriter::node_bytes(schema) + lines * LINE_BYTES as u64
    }

    /// Starts a partition in `dir`, which is made if need be.
    pub fn create(dir: &Path, schema: &Schema, partition: PartitionId) -> io::Result<Self> {
        fs::create_dir_all(dir)?;
        let folder = Folder::new(dir, schema, partition);
        let set = FileSet { folder, epoch: Epoch::IMPORT, serial: 0, durable: false };
        Ok(Self {
            schema: *schema,
            partition,
            files: Vec::new(),
            rows: RowsWriter::new(schema, set.clone()),
            lists: ListsWriter::new(set.create(Kind::Lists), set.create(Kind::ListsWide)),
            members: ListsWriter::new(set.create(Kind::Members), set.create(Kind::MembersWide)),
            sorted: Vec::new(),
            ids: Spill::new(dir)?,
            degrees: Spill::new(dir)?,
            self_loops: 0,
            set,
        })
    }

    /// Adds the next node, with a row that is older than every edge.
    pub fn push_node(&mut self, id: NodeId, row: &[u8]) -> io::Result<()> {
        self.push_node_versions(id, [(Time::MIN, row)])
    }

    /// Adds the next node, with each version of its row and that version's time, oldest first.
    pub fn push_node_versions<'a>(
        &mut self,
        id: NodeId,
        versions: impl IntoIterator<Item = (Time, &'a [u8])>,
    ) -> io::Result<()> {
        require(id.0 >= 0, "a node's id is negative")?;
        self.rows.push(id, versions)?;
        self.ids.push(id.0 as u64)
    }

    /// Adds the next node's list: indices, in the order of their nodes' ids.
    pub fn push_list(&mut self, neighbors: &[u32]) -> io::Result<()> {
        let own = self.schema.owners().index_of(self.partition, self.degrees.count);
        let own = own.ok_or_else(|| invalid("the partition has too many nodes"))?;
        require(neighbors.len() <= MAX_COUNT as usize, "a list is too long")?;
        require(!neighbors.contains(&(Handle::MAX_INDEX + 1)), "a neighbor's index is too large")?;
        self.self_loops += neighbors.iter().filter(|&&index| index == own).count() as u64;
        self.lists.extend(neighbors.iter().copied().map(Handle::imported))?;
        if self.schema.repeats == Repeats::Merge {
            neighbors.clone_into(&mut self.sorted);
            self.sorted.sort_unstable();
            self.members.extend(self.sorted.iter().copied().map(Handle::imported))?;
        }
        self.degrees.push(neighbors.len() as u64)
    }

    /// Adds, once, the ids whose shard is this partition, each with its index.
    pub fn write_directory(&mut self, shard: &[(NodeId, u32)]) -> io::Result<()> {
        let owners = self.schema.owners();
        let belongs = |&(id, _): &(NodeId, u32)| id.0 >= 0 && owners.shard_of(id) == self.partition;
        require(shard.iter().all(belongs), "an id is of another partition's shard")?;
        Ok(Directory::write(shard, self.set.create(Kind::Directory), &mut self.files)?)
    }

    /// Completes the files. They become a replica, here or where they are sent, by [`Manifest::install`].
    pub fn finish(self) -> io::Result<Manifest> {
        let Self { schema, partition, mut files, self_loops, .. } = self;
        let imported = self.ids.count;
        require(imported == self.degrees.count, "there are not as many lists as nodes")?;
        let mut nodes = TableWriter::new(self.set.create(Kind::Nodes));
        let mut entries = 0;
        for (id, degree) in self.ids.read()?.zip(self.degrees.read()?) {
            let node = Node { id: NodeId(id? as i64), start: entries, degree: degree? as u32 };
            nodes.push(node)?;
            entries += u64::from(node.degree);
        }
        nodes.finish(&mut files)?;
        self.lists.finish(&mut files)?;
        self.members.finish(&mut files)?;
        let serial = self.rows.finish(&mut files)?;

        let epoch = Epoch::IMPORT;
        let tally = Tally { nodes: imported, entries, self_loops };
        let layout = Layout { epoch, kept: Retention::new(epoch, []), imported, tally };
        let manifest = Manifest {
            schema,
            partition,
            epoch,
            files,
            rows_kept: layout.kept.clone(),
            layout,
            serial,
        };
        require(
            manifest.is_sound(),
            "the schema is over a limit, or the directory was written twice",
        )?;
        Ok(manifest)
    }
}

/// Numbers put aside in a file with no name.
struct Spill {
    file: BufWriter<File>,
    count: u32,
}

impl Spill {
    fn new(dir: &Path) -> io::Result<Self> {
        Ok(Self { file: BufWriter::with_capacity(64 << 10, tempfile::tempfile_in(dir)?), count: 0 })
    }

    fn push(&mut self, number: u64) -> io::Result<()> {
        require(self.count < MAX_COUNT, "the partition has too many nodes")?;
        self.count += 1;
        self.file.write_all(&number.to_le_bytes())
    }

    fn read(self) -> io::Result<impl Iterator<Item = io::Result<u64>>> {
        let mut file = BufReader::with_capacity(64 << 10, self.file.into_inner()?);
        file.rewind()?;
        Ok((0..self.count).map(move |_| {
            let mut bytes = [0; 8];
            file.read_exact(&mut bytes).map(|()| u64::from_le_bytes(bytes))
        }))
    }
}

fn invalid(problem: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidInput, problem)
}

fn require(condition: bool, problem: &str) -> io::Result<()> {
    if condition { Ok(()) } else { Err(invalid(problem)) }
}
