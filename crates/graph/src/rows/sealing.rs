//! [Seals](super::sealed) the steps that the clock has passed, and deletes those that no epoch needs.
//!
//! All replicas must write the same files. So whether a version is sealed depends only on the manifest's epochs,
//! and not on how far pruning has got: it is, if some readable epoch has both it and its successor in the window.
//! A version that a pin needs as its node's newest stays in the index, whether or not it is also sealed.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use super::IsErased;
use super::file::Cell;
use super::file::{Key, read_cells};
use super::files::file_at;
use super::lease::Lease;
use super::ledger::GROUP;
use super::sealed::{NewSteps, SealedStep, StepWriter, least_span};
use super::store::RowStore;
use super::version::{HorizonAt, Step, Version};
use crate::disk::folder::FileSet;
use crate::retention::Retention;
use crate::{Epoch, Manifest, StoreError, Time};

/// One piece of work seals at most this many steps. Beyond the first, they may take up to the replica's size
/// divided by `SHARE` or `MOST_BYTES`, which is within the disk's reserve.
const MOST_STEPS: usize = 32;
const SHARE: u64 = 16;
const MOST_BYTES: u64 = 32 << 30;
/// A file may take that share too, within these bounds. It is never rewritten, but may have to be mended.
const FILE_BYTES: std::ops::Range<u64> = 16 << 20..4 << 30;

/// A version that is to be sealed.
struct Ended {
    slot: u32,
    version: Version,
    end: Time,
    first_reader: Epoch,
}

/// The steps to seal, by their ends.
struct Ends<'a> {
    step: &'a Step,
    after: Time,
    through: Time,
    is_span: bool,
}

/// The first epoch in `kept` that needs a step, if any does.
fn first_reader(step: &SealedStep, kept: &Retention, horizon_at: HorizonAt) -> Option<Epoch> {
    Some(kept.first_from(step.listed.first_reader)).filter(|&it| horizon_at(it) <= step.listed.end)
}

impl RowStore {
    /// The time through which to seal, if that is due in a replica of this size with this clock.
    pub fn due_sealing(&self, replica_bytes: u64, clock: Time) -> Option<Time> {
        let (sealed, version_bytes) = (self.sealed().held().count(), self.shape.version_bytes());
        let ledger = self.ledger.lock();
        let (due, mut bytes) = (ledger.backlog.due(clock, ledger.nodes, version_bytes, sealed), 0);
        let fitting = due.iter().take(MOST_STEPS).take_while(|(_, versions)| {
            bytes += versions * version_bytes;
            bytes <= (replica_bytes / SHARE).min(MOST_BYTES)
        });
        fitting.last().or(due.first()).map(|step| step.0)
    }

    /// The end of the next span, if one is due in a graph with this clock.
    pub fn due_span(&self, clock: Time) -> Option<Time> {
        let (sealed, ledger) = (self.sealed_versions(), self.ledger.lock());
        let least = least_span(ledger.nodes.into(), self.shape.version_bytes(), sealed);
        ledger.backlog.due_span(clock, least)
    }

    /// The end of the latest step in which a version has been replaced, and that has not been sealed.
    pub fn last_unsealed_step(&self) -> Option<Time> {
        self.ledger.lock().backlog.last_end()
    }

    /// Whether sealing would delete a step, even if it sealed none.
    pub fn has_needless_steps(&self, kept: &Retention, horizon_at: HorizonAt) -> bool {
        self.sealed().held().any(|step| first_reader(step, kept, horizon_at).is_none())
    }

    /// About how much it writes to seal through a time.
    pub fn sealing_bytes(&self, through: Time) -> u64 {
        self.ledger.lock().backlog.versions_through(through) * self.shape.version_bytes()
    }

    /// For each pin, the bytes of the sealed steps that have left the window since, and that it needs.
    pub fn sealed_for_pins(&self, kept: &Retention, horizon_at: HorizonAt) -> Vec<(Epoch, u64)> {
        let (sealed, horizon) = (self.sealed(), horizon_at(kept.horizon()));
        let bytes = |pin: Epoch| {
            let (since, old) =
                (horizon_at(pin), sealed.held().take_while(|it| it.listed.end < horizon));
            let needed = old.filter(|it| it.listed.first_reader <= pin && since <= it.listed.end);
            (pin, needed.map(|step| step.disk_bytes()).sum())
        };
        kept.pins().iter().copied().map(bytes).filter(|&(_, bytes)| bytes > 0).collect()
    }

    /// Seals the steps that end at or before `through`, which must be earlier than the clock at the epoch of
    /// `manifest`. It also leaves out the steps that none of its epochs needs, and changes it to match.
    pub fn seal(
        self: &Arc<Self>,
        (through, is_span, horizon_at): (Time, bool, HorizonAt),
        is_erased: IsErased,
        next_set: &mut dyn FnMut() -> FileSet,
        manifest: &mut Manifest,
        pace: &mut dyn FnMut(usize),
    ) -> Result<NewSteps, StoreError> {
        let (sealed, kept) = (self.sealed(), manifest.kept_by(manifest.schema.group()));
        let (mut listing, mut needless) = (sealed.listing(), HashSet::new());
        for step in sealed.held().filter(|step| first_reader(step, &kept, horizon_at).is_none()) {
            step.files.iter().for_each(|it| self.files.folder.keep_while_used(&it.entry, it));
            needless.extend(&step.listed.files);
        }
        listing.steps.retain(|step| !needless.contains(&step.files[0]));
        manifest.files.retain(|file| !needless.contains(&file.name));
        let (old, after) = (listing.steps.len(), listing.through);
        if let Some(step) = self.step().filter(|_| through > after) {
            let ended = |version: &Version, next: &Version| {
                let (end, reader) = (step.ceiling(next.time), kept.first_from(next.stamp.epoch()));
                step.shows(version, next, horizon_at(reader)).then_some((end, reader))
            };
            listing.through = through;
            let ends = Ends { step: &step, after, through, is_span };
            for writer in self.write_steps((ends, is_erased), ended, next_set, manifest, pace)? {
                listing.steps.push(writer.finish(&mut manifest.files)?);
            }
        }
        listing.complete_from = listing.complete_from.max(horizon_at(kept.horizon()));
        listing.write(&next_set(), &mut manifest.files)?;
        let added = SealedStep::open_all(&self.files.folder, manifest, &listing.steps[old..])?;
        Ok(NewSteps { listing, added })
    }

    /// Writes each version of some steps for which `ended` gives an end and a first reader.
    fn write_steps(
        self: &Arc<Self>,
        (Ends { step, after, through, is_span }, is_erased): (Ends, IsErased),
        ended: impl Fn(&Version, &Version) -> Option<(Time, Epoch)>,
        next_set: &mut dyn FnMut() -> FileSet,
        manifest: &Manifest,
        pace: &mut dyn FnMut(usize),
    ) -> Result<Vec<StepWriter>, StoreError> {
        let file_bytes = (manifest.bytes() / SHARE).clamp(FILE_BYTES.start, FILE_BYTES.end);
        let (mut writers, mut buffer) = (BTreeMap::new(), Vec::new());
        let zeros = vec![0; manifest.schema.row_bytes()];
        let mut slots = self
            .index
            .awake(0..manifest.slots())
            .filter(|&it| self.index.length(it) > 1)
            .peekable();
        while slots.peek().is_some() {
            let (group, lease) =
                (Vec::from_iter(slots.by_ref().take(GROUP)), Lease::for_upkeep(self));
            self.index.prefetch_histories(group.iter().copied());
            let mut ended = group.into_iter().flat_map(|slot| {
                let (history, ended) = (self.index.history(slot), &ended);
                let later =
                    (1..history.count_at(manifest.epoch)).map(move |at| (at, history.get(at)));
                let later = later.skip_while(move |(_, next)| step.ceiling(next.time) <= after);
                let due = later.take_while(move |(_, next)| step.ceiling(next.time) <= through);
                due.filter_map(move |(at, next)| {
                    let version = history.get(at - 1);
                    let (end, first_reader) = ended(&version, &next)?;
                    Some(Ended { slot, version, end, first_reader })
                })
            });
            let (files, cell_bytes) = (self.files.current(), self.shape.cell_bytes);
            let on_disk = |it: &Ended| {
                let location = it.version.location.expect("the checkpoint has saved it");
                (file_at(&files, location), location)
            };
            let mut count = 0;
            while let due @ [_, ..] =
                &Vec::from_iter(ended.by_ref().take(lease.rows_at_a_time()))[..]
            {
                count += due.len();
                buffer.resize(due.len() * cell_bytes, 0);
                let cells = due.iter().zip(buffer.chunks_exact_mut(cell_bytes));
                let cells = cells.filter(|(it, _)| it.version.frame.is_none());
                let cells = cells.map(|(it, cell)| (on_disk(it).0, on_disk(it).1, cell));
                read_cells(cells, self.has_evicted_rows(), due.len())?;
                for (it, bytes) in due.iter().zip(buffer.chunks_exact(cell_bytes)) {
                    let cell = match lease.checked(it.slot, it.version)? {
                        Some(cell) => cell,
                        None => on_disk(it).0.check(on_disk(it).1, bytes)?,
                    };
                    // The row may still be in memory, although its file no longer has it.
                    let cell = if is_erased(cell.id, it.version.stamp.epoch()) {
                        Cell::new(cell.id, &zeros)
                    } else {
                        cell
                    };
                    let key = Key { slot: it.slot, stamp: it.version.stamp, time: it.version.time };
                    let end = if is_span { step.floor(through) } else { it.end };
                    let writer = writers.entry(end).or_insert_with(|| {
                        let set = next_set();
                        let writer = StepWriter::new(end, self.shape, file_bytes, &set);
                        if is_span { writer.spanning(after, &set) } else { writer }
                    });
                    writer.push((key, cell), (it.end, it.first_reader), next_set)?;
                }
            }
            drop(lease);
            pace(GROUP * 16 + count * cell_bytes);
        }
        Ok(writers.into_values().collect())
    }
}
