//! Loads a type's nodes from their [files](super::files).
//!
//! Some [ranges](super::ranges) may be older than the other files. The replica's log brings those up to the same epoch,
//! and only then are there [`Nodes`] to whose slots later epochs can be applied. The directory takes the whole log at once.

use std::path::Path;
use std::sync::Arc;

use super::Nodes;
use super::directory::{Directory, PIECES, piece_of};
use super::imported::ImportedDirectory;
use super::life::Life;
use super::ranges::{NodeRange, Portion, portions};
use super::timeline::{Moment, Timeline};
use crate::disk::folder::{FileEntry, Kind};
use crate::disk::items::items;
use crate::disk::loaded::Loaded;
use crate::former::Former;
use crate::record::Record;
use crate::{
    Damage, Epoch, Handle, Manifest, NodeId, NodeType, Schema, StoreError, Time, parallel,
};

/// So many slots are prefetched together.
const PREFETCHED: usize = 128;

pub(crate) struct Loading {
    nodes: Nodes,
    /// Of the ranges of slots, and of those of the directory.
    epochs: [Epochs; 2],
    /// For each node that the log has created so far, its slot, unless a range had it already. Their row numbers are
    /// known only once all have been counted.
    created: Vec<Option<u32>>,
}

/// The first unit and the epoch of each of some ranges.
#[derive(Clone)]
struct Epochs(Vec<(u32, Epoch)>);

impl Epochs {
    /// Whether the range of a unit lacks an epoch.
    fn lacks(&self, unit: u32, epoch: Epoch) -> bool {
        let at = self.0.partition_point(|range| range.0 <= unit).checked_sub(1);
        at.is_some_and(|at| self.0[at].1 < epoch)
    }
}

/// The directory of a type that is being loaded. Several threads may each bring some of its pieces up to date.
pub(crate) struct LoadingDirectory(Nodes, Epochs);

impl LoadingDirectory {
    /// Gives a record to the pieces that lack it, in one of so many `shares`. All lack those after the nodes were `saved`.
    pub fn catch_up(&self, record: &Record, saved: Epoch, share: usize, shares: usize) {
        let (Self(nodes, epochs), epoch) = (self, record.epoch);
        let lacks = |piece| epoch > saved || epochs.lacks(piece as u32, epoch);
        nodes
            .apply_to_directory(record, |id| piece_of(id) % shares == share && lacks(piece_of(id)));
    }
}

fn nonsense(dir: &Path) -> StoreError {
    Damage::new(dir, "its files of nodes do not agree").into()
}

/// Passes each item of a file to `each`, with its index. They can be trusted only once this succeeds.
fn stream<const N: usize>(
    dir: &Path,
    file: Option<&FileEntry>,
    mut each: impl FnMut(u64, [u8; N]),
) -> Result<u64, StoreError> {
    let mut count = 0;
    file.map_or(Ok(()), |file| {
        file.read_once(dir, &mut |piece| {
            (count..).zip(piece.as_chunks().0).for_each(|(at, &item)| each(at, item));
            count += (piece.len() / N) as u64;
            Ok(())
        })
    })?;
    Ok(count)
}

/// Finds the files of ranges.
struct Files<'a> {
    dir: &'a Path,
    by_name: foldhash::HashMap<&'a str, &'a FileEntry>,
}

impl Files<'_> {
    fn of(&self, range: &NodeRange, kind: Kind) -> Result<Option<&FileEntry>, StoreError> {
        let name = range.files.iter().find(|name| Kind::of(name) == Some(kind));
        name.map(|name| self.by_name.get(&**name).copied().ok_or_else(|| nonsense(self.dir)))
            .transpose()
    }
}

impl Loading {
    /// Reads the files.
    pub fn new(dir: &Path, manifest: &Manifest, own: &NodeType) -> Result<Self, StoreError> {
        let load = |kind| Loaded::read(dir, manifest.file_in(own.table, kind));
        let moments =
            match own.added.filter(|_| manifest.file_in(own.table, Kind::Timeline).is_none()) {
                // No epoch that has an added type has an earlier clock.
                Some(added) => {
                    Some(vec![Moment { epoch: Epoch::IMPORT, clock: added.clock, nodes: 0 }])
                }
                None => postcard::from_bytes(load(Kind::Timeline)?.bytes()).ok(),
            };
        let (layout, schema) = (manifest.layout.nodes[own.table], &manifest.schema);
        let mut nodes = Nodes {
            of_type: own.table,
            owners: schema.owners(),
            partition: manifest.partition,
            drops_idle: schema.drops_idle(),
            imported: layout.imported,
            slot_count: 0,
            slots: Arc::default(),
            table: Default::default(),
            directory: Arc::new(Directory::new(ImportedDirectory(load(Kind::Directory)?))),
            scanned: Arc::default(),
            created_sooner: Default::default(),
            former_activity: Arc::new(Former::load(load(Kind::Former)?.numbers()).into()),
            former_since: manifest.layout.former_since(),
            count: 0,
            census: Arc::default(),
            timeline: moments.and_then(Timeline::new).ok_or_else(|| nonsense(dir))?,
        };
        let (first, file) = (nodes.first_saved_slot(), |kind| manifest.file_in(own.table, kind));
        let ranges = manifest.node_ranges();
        let all = portions(&ranges, &manifest.layout, schema).filter(|it| it.0.table == own.table);
        let (of_directory, of_slots): (Vec<_>, Vec<_>) = all.partition(|it| it.0.is_directory);
        let files =
            &Files { dir, by_name: manifest.files.iter().map(|it| (&*it.name, it)).collect() };
        let slots = || {
            let imported = |at| u32::try_from(at).ok().filter(|&slot| slot < first);
            let ids = stream(dir, file(Kind::Ids), |at, id| {
                imported(at).inspect(|&it| nodes.slots.set_id(it, NodeId(i64::from_le_bytes(id))));
            })?;
            let times = stream(dir, file(Kind::ImportedCreated), |at, time| {
                imported(at).inspect(|&it| nodes.slots.created.set(it, Time::from_le_bytes(time)));
            })?;
            if ids != first.into() || times > ids {
                return Err(nonsense(dir));
            }
            let mut ends = of_slots
                .iter()
                .map(|(range, own)| nodes.load_slots(files, range, own, layout.slots));
            ends.try_fold(first, |count, end| end.map(|end| count.max(end)))
        };
        let bytes = u64::from(layout.slots - first) * 2 * Life::BYTES as u64;
        let directory = || {
            let load = |(range, own): &(&NodeRange, _)| nodes.load_directory(files, range, own);
            parallel::map(&of_directory, bytes / 2, load).into_iter().collect::<Result<(), _>>()
        };
        let (count, directory) = parallel::join(bytes, slots, directory);
        nodes.slot_count = directory.and(count)?;
        for sooner in items::<(u32, Time)>(load(Kind::CreatedSooner)?.bytes()) {
            let (slot, time) = sooner.filter(|it| it.0 < first).ok_or_else(|| nonsense(dir))?;
            nodes.create_sooner(slot, time);
        }
        let epochs = [of_slots, of_directory]
            .map(|all| Epochs(all.iter().map(|(it, _)| (it.first, it.progress.epoch)).collect()));
        Ok(Self { nodes, epochs, created: Vec::new() })
    }

    pub fn directory(&self) -> LoadingDirectory {
        LoadingDirectory(self.nodes.clone(), self.epochs[1].clone())
    }

    /// Gives a record to the ranges of slots that lack it. It must be no later than the other files.
    pub fn catch_up(&mut self, record: &Record, schema: &Schema) {
        let (nodes, born) = (&mut self.nodes, record.epoch);
        let lacks_slot = |slot| self.epochs[0].lacks(slot, born);
        let (changes, active) = (&record.nodes[nodes.of_type], nodes.first_activity());
        for (at, &(slot, id)) in changes.created.iter().enumerate() {
            self.created.push(Some(slot).filter(|&slot| lacks_slot(slot)));
            if lacks_slot(slot) {
                nodes.set(slot, Life { id, handle: Handle(0), born, active });
                nodes.slot_count = nodes.slot_count.max(slot + 1);
                changes.created_at.get(at).inspect(|&&time| nodes.slots.created.set(slot, time));
            }
        }
        let sooner = changes.created_sooner.iter().filter(|it| lacks_slot(it.0));
        sooner.for_each(|&(slot, time)| nodes.create_sooner(slot, time));
        if nodes.drops_idle {
            let all = record.activity(nodes.of_type, schema).filter(|it| lacks_slot(it.0));
            for group in Vec::from_iter(all).chunks(PREFETCHED) {
                group.iter().for_each(|&(slot, _)| nodes.slots.prefetch_life(slot));
                group.iter().for_each(|&(slot, time)| nodes.slots.note_active(slot, time));
            }
        }
    }

    /// The nodes as of the last time that any were saved. The caller replays the log from there.
    pub fn finish(self, dir: &Path, manifest: &Manifest) -> Result<Nodes, StoreError> {
        let Self { mut nodes, created, .. } = self;
        let (last, layout) = (nodes.timeline.last(), &manifest.layout);
        let is_sound = last.epoch <= layout.nodes_saved.epoch
            && (nodes.imported..=layout.nodes[nodes.of_type].slots).contains(&nodes.slot_count)
            && if nodes.drops_idle {
                (created.len() as u64..1 << 48).contains(&last.nodes)
            } else {
                last.nodes == nodes.slot_count.into()
            };
        if !is_sound {
            return Err(nonsense(dir));
        }
        if nodes.drops_idle {
            for (row, slot) in (last.nodes - created.len() as u64..).zip(created) {
                slot.inspect(|&slot| nodes.slots.set_handle(slot, nodes.handle_of_row(row)));
            }
            (0..nodes.slot_count).for_each(|slot| nodes.index(slot));
        }
        Ok(nodes)
    }
}

impl Nodes {
    /// Loads a range of the type's `slots`, and returns the slot after the last that its files have.
    fn load_slots(
        &self,
        files: &Files,
        range: &NodeRange,
        Portion { units, .. }: &Portion,
        slots: u32,
    ) -> Result<u32, StoreError> {
        let start = u64::from(range.files_first);
        let own = |at| u32::try_from(start + at).ok().filter(|slot| units.contains(slot));
        let lives =
            stream(files.dir, files.of(range, Kind::Slots)?, |at, life: [u8; Life::BYTES]| {
                own(at).inspect(|&slot| self.set(slot, zerocopy::transmute!(life)));
            })?;
        let times = stream(files.dir, files.of(range, Kind::Created)?, |at, time| {
            own(at).inspect(|&slot| self.slots.created.set(slot, Time::from_le_bytes(time)));
        })?;
        // Only the last range can have got more slots since it was saved.
        let is_whole = start + lives == units.end.into() || units.end == slots;
        match is_whole && start + lives.max(times) <= slots.into() {
            true => Ok((start + lives) as u32),
            false => Err(nonsense(files.dir)),
        }
    }

    fn load_directory(
        &self,
        files: &Files,
        range: &NodeRange,
        own: &Portion,
    ) -> Result<(), StoreError> {
        let (file, mut pieces) = (files.of(range, Kind::Names)?, vec![Vec::new(); PIECES]);
        stream(files.dir, file, |_, life: [u8; Life::BYTES]| {
            let life: Life = zerocopy::transmute!(life);
            let piece = piece_of(life.id);
            if own.units.contains(&(piece as u32)) {
                pieces[piece].push(life);
            }
        })?;
        // Each piece's lives are freed as soon as they are packed.
        let pieces = Vec::from_iter(pieces.into_iter().map(parking_lot::Mutex::new));
        let fill = |&at: &usize| self.directory.fill(at, &std::mem::take(&mut *pieces[at].lock()));
        let own = Vec::from_iter(own.units.clone().map(|at| at as usize));
        parallel::map(&own, file.map_or(0, |file| file.bytes), fill);
        Ok(())
    }
}
