//! The partition at one epoch, as the import or the last fold left it.

use std::ops::Range;
use std::sync::Arc;

use zerocopy::{FromBytes, Immutable, IntoBytes};

use super::directory::Directory;
use super::folder::{Folder, Kind};
use super::history::History;
use super::lists::{Lists, middle};
use super::manifest::{Layout, Manifest};
use super::table::Table;
use crate::retention::Tick;
use crate::{Damage, Handle, NodeId, Owners, PartitionId, Schema, StoreError};

/// A list no longer than this is searched as it is, so that its sorted copy stays out of memory.
const SCAN_ENTRIES: u32 = 28;

/// How many lists are searched side by side.
const SEARCHES: usize = 32;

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

/// The files that only the import writes.
pub(crate) struct Imported {
    pub directory: Directory,
}

impl Imported {
    pub fn open(folder: &Folder, manifest: &Manifest) -> Result<Self, StoreError> {
        let map = |kind| folder.map(manifest.files_of(kind).next());
        Ok(Self { directory: Directory::new(map(Kind::Directory)?) })
    }
}

pub(crate) struct Base {
    pub schema: Schema,
    pub owners: Owners,
    pub partition: PartitionId,
    pub layout: Layout,
    /// The tick of the base's own epoch.
    pub tick: Tick,
    /// The size of the files that a fold replaces, and so the cost of one.
    pub bytes: u64,
    /// The size of those that reads of recent epochs touch, rows aside.
    pub hot_bytes: u64,
    pub imported: Arc<Imported>,
    /// By slot.
    pub nodes: Table<Node>,
    pub lists: Lists,
    /// Each list again, by ascending handle, if the graph merges repeats.
    pub members: Lists,
    /// The slots of written nodes.
    pub written: Directory,
    pub history: History,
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
        let hot = [Kind::Directory, Kind::Nodes, Kind::Lists, Kind::ListsWide, Kind::Written];
        let hot = hot.into_iter().flat_map(|kind| manifest.files_of(kind));
        Ok(Self {
            schema: manifest.schema,
            owners: manifest.schema.owners(),
            partition: manifest.partition,
            layout: manifest.layout.clone(),
            tick: manifest.layout.kept.tick(manifest.layout.epoch),
            bytes: own.map(|file| file.bytes).sum(),
            hot_bytes: hot.map(|file| file.bytes).sum(),
            imported,
            nodes: Table::new(map(Kind::Nodes)?),
            lists: Lists::new(map(Kind::Lists)?, map(Kind::ListsWide)?),
            members: Lists::new(map(Kind::Members)?, map(Kind::MembersWide)?),
            written: Directory::new(map(Kind::Written)?),
            history: History::new(map(Kind::Past)?, map(Kind::Marks)?),
        })
    }

    /// For each `(slot, neighbor)`, whether the list holds it, in a graph that merges repeats.
    ///
    /// The searches of a group take their steps in turn, so that their cache misses overlap.
    pub fn holds(&self, entries: &[(u32, Handle)]) -> Result<Vec<bool>, Damage> {
        let (mut held, mut searches, mut short, mut scratch) =
            (vec![false; entries.len()], vec![], vec![], vec![]);
        for (entries, held) in entries.chunks(SEARCHES).zip(held.chunks_mut(SEARCHES)) {
            entries.iter().for_each(|&(slot, _)| self.nodes.prefetch(slot.into()));
            for (at, &(slot, _)) in
                entries.iter().enumerate().filter(|(_, it)| it.0 < self.layout.tally.nodes)
            {
                let node = self.nodes.get(slot.into())?;
                if node.degree > SCAN_ENTRIES {
                    self.members.prefetch(middle(&node.positions()));
                    searches.push((at, node.positions()));
                } else {
                    [node.start, node.positions().end]
                        .into_iter()
                        .for_each(|it| self.lists.prefetch(it));
                    short.push((at, node.positions()));
                }
            }
            while !searches.is_empty() {
                for (at, positions) in &mut searches {
                    held[*at] = self.members.halve(positions, entries[*at].1)?;
                }
                searches.retain(|(_, positions)| !positions.is_empty());
            }
            for (at, positions) in short.drain(..) {
                scratch.clear();
                self.lists.read(positions, &mut scratch)?;
                held[at] = scratch.contains(&entries[at].1);
            }
        }
        Ok(held)
    }
}
