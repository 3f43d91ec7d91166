//! The partition at one epoch, as the import or the last fold left it.

use std::ops::Range;
use std::sync::Arc;

use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::directory::Directory;
use super::folder::{Folder, Kind};
use super::history::History;
use super::lists::Lists;
use super::manifest::{Layout, Manifest};
use super::rows::{Cells, RowFile, Version};
use super::table::Table;
use crate::retention::Tick;
use crate::{Damage, Handle, NodeId, Owners, PartitionId, Schema, StoreError};

/// A list no longer than this is searched as it is, so that its sorted copy stays out of memory.
const SCAN_ENTRIES: u32 = 42;

/// All that a draw needs to know of a node.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C, packed(4))]
pub(crate) struct Node {
    pub id: NodeId,
    /// Where its list starts among the base's entries.
    pub start: u64,
    pub degree: u32,
}

impl Node {
    pub fn positions(self) -> Range<u64> {
        self.start..self.start.saturating_add(self.degree.into())
    }
}

/// The row of a node that has ever had one written.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Newest {
    pub slot: u32,
    pub tick: Tick,
    pub version: Version,
}

/// The files that only the import writes.
pub(crate) struct Imported {
    pub rows: RowFile,
    pub directory: Directory,
}

impl Imported {
    pub fn open(folder: &Folder, manifest: &Manifest) -> Result<Self, StoreError> {
        let map = |kind| folder.map(manifest.files_of(kind).next());
        let rows = RowFile::new(map(Kind::Rows)?, &manifest.schema);
        Ok(Self { rows, directory: Directory::new(map(Kind::Directory)?) })
    }
}

pub(crate) struct Base {
    pub schema: Schema,
    pub owners: Owners,
    pub cells: Cells,
    pub partition: PartitionId,
    pub layout: Layout,
    /// The tick of the base's own epoch.
    pub tick: Tick,
    /// The size of the files that a fold replaces, and so the cost of one.
    pub bytes: u64,
    pub imported: Arc<Imported>,
    /// By slot.
    pub nodes: Table<Node>,
    pub lists: Lists,
    /// Each list again, by ascending handle, if the graph merges repeats.
    pub members: Lists,
    /// The slots of written nodes.
    pub written: Directory,
    pub history: History,
    /// By ascending slot. Read once, into the delta.
    pub newest: Table<Newest>,
}

impl Base {
    /// Whether a fold replaces files of this kind.
    pub fn is_made_of(kind: Kind) -> bool {
        !matches!(kind, Kind::Rows | Kind::Directory | Kind::Versions | Kind::Changes)
    }

    pub fn open(
        folder: &Folder,
        manifest: &Manifest,
        imported: Arc<Imported>,
    ) -> Result<Self, StoreError> {
        let map = |kind| folder.map(manifest.files_of(kind).next());
        let own =
            manifest.files.iter().filter(|file| Kind::of(&file.name).is_some_and(Self::is_made_of));
        Ok(Self {
            schema: manifest.schema,
            owners: manifest.schema.owners(),
            cells: Cells::of(&manifest.schema),
            partition: manifest.partition,
            layout: manifest.layout.clone(),
            tick: manifest.layout.kept.tick(manifest.layout.epoch),
            bytes: own.map(|file| file.bytes).sum(),
            imported,
            nodes: Table::new(map(Kind::Nodes)?),
            lists: Lists::new(map(Kind::Lists)?, map(Kind::ListsWide)?),
            members: Lists::new(map(Kind::Members)?, map(Kind::MembersWide)?),
            written: Directory::new(map(Kind::Written)?),
            history: History::new(map(Kind::Past)?, map(Kind::Marks)?),
            newest: Table::new(map(Kind::Newest)?),
        })
    }

    /// Whether a node's list holds `neighbor`, in a graph that merges repeats.
    pub fn has_entry(
        &self,
        slot: u32,
        neighbor: Handle,
        scratch: &mut Vec<Handle>,
    ) -> Result<bool, Damage> {
        if slot >= self.layout.tally.nodes {
            return Ok(false);
        }
        let node = self.nodes.get(slot.into())?;
        if node.degree > SCAN_ENTRIES {
            return self.members.search(node.positions(), neighbor);
        }
        scratch.clear();
        self.lists.read(node.positions(), scratch)?;
        Ok(scratch.contains(&neighbor))
    }
}
