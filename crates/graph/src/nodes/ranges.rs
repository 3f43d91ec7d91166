//! Says which files hold which nodes, and which of them a step of compaction rewrites.
//!
//! A type's slots are divided into *ranges*, and so are the pieces of its directory. Each range has files of its own,
//! which include the replica's log up to an epoch of its own. One step rewrites about a stripe's worth of the oldest
//! ranges, together with all the nodes' smaller files. So those are never older than a range.
//!
//! A manifest that lists no ranges has one of each kind for each type, as after an import or a save of all nodes.

use std::ops::Range;

use super::directory::PIECES;
use super::files::KINDS;
use super::life::{Life, Readable};
use crate::disk::folder::{FileEntry, Kind};
use crate::disk::layout::{Layout, Progress};
use crate::{Manifest, Schema, TableId, Time};

/// The kinds of file that belong to a range.
const OF_RANGE: [Kind; 3] = [Kind::Slots, Kind::Created, Kind::Names];

/// Some of a type's slots, or some pieces of its directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Portion {
    pub table: TableId,
    pub is_directory: bool,
    pub units: Range<u32>,
}

/// What the manifest says of a range. It ends where the next of its kind begins. The last has all later slots too.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct NodeRange {
    pub table: TableId,
    pub is_directory: bool,
    pub first: u32,
    /// Its files begin here. What they have before `first` has been replaced.
    pub files_first: u32,
    pub files: Vec<String>,
    pub progress: Progress,
    /// See [`Layout::dropped_before`].
    pub dropped_before: Time,
}
shoal_wire::message! {
    NodeRange { 1: table, 2: is_directory, 3: first, 4: files_first, 5: files, 6: progress, 7: dropped_before }
}

impl NodeRange {
    /// A portion that has just been saved in these files, for the `readable` epochs.
    pub fn new(
        portion: &Portion,
        files: &[FileEntry],
        progress: Progress,
        readable: &Readable,
    ) -> Self {
        Self {
            table: portion.table,
            is_directory: portion.is_directory,
            first: portion.units.start,
            files_first: portion.units.start,
            files: files.iter().map(|file| file.name.clone()).collect(),
            progress,
            dropped_before: readable.at_oldest,
        }
    }

    fn key(&self) -> (TableId, bool, u32) {
        (self.table, self.is_directory, self.first)
    }
}

impl Portion {
    /// About the size of its files, assuming that the directory has as many ids as the partition has nodes.
    pub fn bytes(&self, layout: &Layout, schema: &Schema) -> u64 {
        self.units.len() as u64 * self.unit_bytes(layout, schema)
    }

    fn unit_bytes(&self, layout: &Layout, schema: &Schema) -> u64 {
        let [slots, _] = all_of(self.table, layout, schema);
        let lives = if self.is_directory { slots.units.len().div_ceil(PIECES) } else { 1 };
        (lives * Life::BYTES) as u64
    }

    fn is_like(&self, range: &NodeRange) -> bool {
        (self.table, self.is_directory) == (range.table, range.is_directory)
    }
}

/// All that a type's ranges cover. The slots before those never change, and their ids are in the import's file.
fn all_of(table: TableId, layout: &Layout, schema: &Schema) -> [Portion; 2] {
    let own = layout.nodes[table];
    let slots = if schema.drops_idle() { 0 } else { own.imported }..own.slots;
    [(false, slots), (true, 0..PIECES as u32)].map(|(is_directory, units)| Portion {
        table,
        is_directory,
        units,
    })
}

/// All that the ranges cover, in their order.
pub(crate) fn all(layout: &Layout, schema: &Schema) -> Vec<Portion> {
    let tables = layout.nodes.iter().map(|(table, _)| table);
    tables.flat_map(|table| all_of(table, layout, schema)).collect()
}

/// Lists the ranges of a type that has just been added, if the layout lists any.
pub(crate) fn add_empty(layout: &mut Layout, table: TableId) {
    if !layout.node_ranges.is_empty() {
        layout.node_ranges.extend([false, true].map(|is_directory| NodeRange {
            table,
            is_directory,
            first: 0,
            files_first: 0,
            files: Vec::new(),
            progress: layout.nodes_saved,
            dropped_before: layout.dropped_before,
        }));
    }
}

/// Each of these ranges with what it covers.
pub(crate) fn portions<'a>(
    ranges: &'a [NodeRange],
    layout: &Layout,
    schema: &Schema,
) -> impl Iterator<Item = (&'a NodeRange, Portion)> {
    ranges.iter().enumerate().map(move |(at, range)| {
        let all = all_of(range.table, layout, schema)[usize::from(range.is_directory)].clone();
        let next = ranges.get(at + 1).filter(|next| all.is_like(next));
        (range, Portion { units: range.first..next.map_or(all.units.end, |it| it.first), ..all })
    })
}

/// Whether a layout's ranges are in order, and cover everything.
pub(crate) fn are_sound(layout: &Layout, schema: &Schema) -> bool {
    let (ranges, all) = (&layout.node_ranges, all(layout, schema));
    let begins =
        |own: &Portion| ranges.iter().any(|it| own.is_like(it) && it.first == own.units.start);
    let fits = |it: &NodeRange| {
        let is_within = |own: &Portion| {
            own.is_like(it)
                && [own.units.start, it.files_first, it.first, own.units.end].is_sorted()
        };
        all.iter().any(is_within)
            && it.progress.epoch <= layout.nodes_saved.epoch
            && it.progress.logged <= layout.logged
    };
    ranges.is_empty()
        || (ranges.is_sorted_by(|a, b| a.key() < b.key())
            && all.iter().all(begins)
            && ranges.iter().all(fits))
}

impl Manifest {
    /// The ranges of its nodes, whether or not it lists them.
    pub(crate) fn node_ranges(&self) -> Vec<NodeRange> {
        let Self { layout, schema, .. } = self;
        if !layout.node_ranges.is_empty() {
            return layout.node_ranges.clone();
        }
        let whole = |Portion { table, is_directory, units }| {
            let kinds = OF_RANGE.into_iter().filter(|&kind| (kind == Kind::Names) == is_directory);
            let files = kinds.filter_map(|kind| Some(self.file_in(table, kind)?.name.clone()));
            NodeRange {
                table,
                is_directory,
                first: units.start,
                files_first: units.start,
                files: files.collect(),
                progress: layout.nodes_saved,
                dropped_before: layout.dropped_before,
            }
        };
        all(layout, schema).into_iter().map(whole).collect()
    }

    /// About how much of the ranges a step rewrites. The other files, which each step rewrites too, add at most half.
    pub(crate) fn node_step_bytes(&self) -> u64 {
        let is_other = |kind| KINDS.contains(&kind) && !OF_RANGE.contains(&kind);
        let others = self.files.iter().filter(|file| Kind::of(&file.name).is_some_and(is_other));
        self.layout.stripe_bytes.max(2 * others.map(|file| file.bytes).sum::<u64>())
    }

    /// What the next step rewrites, in the order of the ranges. Each portion begins where a range does.
    pub(crate) fn oldest_nodes(&self) -> Vec<Portion> {
        let (Self { layout, schema, .. }, ranges) = (self, self.node_ranges());
        let mut oldest = Vec::from_iter(portions(&ranges, layout, schema));
        oldest.sort_by_key(|(range, _)| {
            (range.progress.epoch, range.progress.logged, range.dropped_before)
        });
        let (mut left, mut taken) = (self.node_step_bytes(), Vec::new());
        for (range, mut portion) in oldest {
            let unit_bytes = portion.unit_bytes(layout, schema).max(1);
            let count = left.div_ceil(unit_bytes).min(portion.units.len() as u64);
            portion.units.end = portion.units.start + count as u32;
            left = left.saturating_sub(portion.bytes(layout, schema));
            taken.push((range.key(), portion));
            if left == 0 {
                break;
            }
        }
        taken.sort_by_key(|it| it.0);
        let mut joined = Vec::<Portion>::new();
        for ((table, is_directory, first), portion) in taken {
            match joined.last_mut() {
                Some(last)
                    if (last.table, last.is_directory, last.units.end)
                        == (table, is_directory, first) =>
                {
                    last.units.end = portion.units.end
                }
                _ => joined.push(portion),
            }
        }
        joined
    }

    /// Lists `new` ranges in place of what they cover, and removes the files of nodes that no older range needs.
    pub(crate) fn replace_node_ranges(&mut self, new: Vec<(NodeRange, Portion)>) {
        let old = self.node_ranges();
        let rest = portions(&old, &self.layout, &self.schema).filter_map(|(range, own)| {
            let covers = |it: &&Portion| {
                it.is_like(range)
                    && (it.units.contains(&range.first) || it.units.start == range.first)
            };
            match new.iter().map(|it| &it.1).find(covers) {
                Some(it) if it.units.end >= own.units.end => None,
                it => Some(NodeRange {
                    first: it.map_or(range.first, |it| it.units.end),
                    ..range.clone()
                }),
            }
        });
        let mut ranges = Vec::from_iter(rest);
        let needed = foldhash::HashSet::from_iter(ranges.iter().flat_map(|it| &it.files));
        self.files
            .retain(|file| !KINDS.iter().any(|&it| file.is(it)) || needed.contains(&file.name));
        ranges.extend(new.into_iter().map(|it| it.0));
        ranges.sort_by_key(NodeRange::key);
        self.layout.dropped_before =
            ranges.iter().map(|it| it.dropped_before).min().unwrap_or(Time::MIN);
        self.layout.node_ranges = ranges;
    }
}
