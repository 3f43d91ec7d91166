//! What has waited for the clock, on disk.
//!
//! An [entry](crate::time::ahead) or a [row](crate::time::waitlist) that the clock has reached is in its table, and only the
//! epochs at which it waited still need it as it was. That is a retention time's worth of writes, which need not fit
//! in memory. So from format 14 on, each checkpoint moves it to a file. A view of such an epoch *recalls* from those
//! files what waited then, which the catalog's limits on what is ahead keep small.
//!
//! A file is a series of [`Record`]s. Each has a *piece* of what one epoch set aside for one table, and its clock is
//! the latest time in that piece. A file is deleted once no readable epoch needs it.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;

use shoal_wire::Fields;

use crate::disk::folder::{FileEntry, FileSetName, Kind};
use crate::disk::loaded::Loaded;
use crate::nodes::Nodes;
use crate::nodes::timeline::Timeline;
use crate::packed::frames;
use crate::record::Record;
use crate::retention::Retention;
use crate::sections::Sections;
use crate::state::State;
use crate::time::ahead::Ahead;
use crate::time::waitlist::Waitlist;
use crate::{Damage, Epoch, Manifest, Schema, StoreError, Time};

/// What was recalled is forgotten once it has not been used during this many evictions.
const UNUSED_EVICTIONS: u32 = 10;

/// Some of what an epoch set aside, with that epoch and the latest time in it.
pub(crate) type Piece<T> = (Epoch, Time, T);

/// How many of an epoch's `all` items leave memory once so many have been `reached`. A power of two of them stay, so
/// that an epoch whose items wait for very different times is cut only a few times, and alike on every replica.
pub(crate) fn leaving(all: usize, reached: usize) -> usize {
    if reached == all { all } else { all.saturating_sub((all - reached).next_power_of_two()) }
}

/// What the manifest says of these files.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Moved {
    /// Whatever [leaves](leaving) memory by this clock is in the files, or is needed by no epoch.
    pub clock: Time,
    /// Oldest first.
    pub files: Vec<(FileSetName, Cover)>,
}

/// An epoch may need a file if it is not before `first`, and its clock is before `latest`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Cover {
    pub first: Epoch,
    pub latest: Time,
}
shoal_wire::message! {
    Moved { 1: clock, 2: files }
    Cover { 1: first, 2: latest }
}

impl Cover {
    pub fn is_needed(self, kept: &Retention, timeline: &Timeline) -> bool {
        timeline.at(kept.first_from(self.first)).clock < self.latest
    }

    pub fn and(self, other: Self) -> Self {
        Self { first: self.first.min(other.first), latest: self.latest.max(other.latest) }
    }
}

/// The files as readers find them. None is deleted while a reader holds it.
pub(crate) struct Files {
    /// See [`Moved::clock`].
    pub clock: Time,
    pub all: Vec<(FileEntry, Cover)>,
}

impl Files {
    pub fn of(dir: &Path, manifest: &Manifest) -> Result<Self, Damage> {
        let Some(Moved { clock, files }) = &manifest.layout.waited else {
            return Ok(Self { clock: Time::MIN, all: Vec::new() });
        };
        let entries = || manifest.files_of(Kind::Waited);
        if !entries().map(FileEntry::set).eq(files.iter().map(|it| it.0)) {
            return Err(Damage::new(dir, "its files of what has waited do not agree"));
        }
        Ok(Self {
            clock: *clock,
            all: entries().cloned().zip(files.iter().map(|it| it.1)).collect(),
        })
    }

    /// The files that an epoch with this clock may need.
    pub fn needed_at(&self, epoch: Epoch, clock: Time) -> impl Iterator<Item = &FileEntry> {
        let all = if clock < self.clock { &self.all[..] } else { &[] };
        all.iter().filter(move |(_, it)| it.first <= epoch && clock < it.latest).map(|it| &it.0)
    }
}

/// What leaves the memory of one type's tables as the clock moves over `span`. A record is `None` if that memory is damaged.
pub(crate) fn records(
    nodes: &Nodes,
    span: [Time; 2],
    schema: &Schema,
) -> impl Iterator<Item = Option<Record>> {
    let entries = nodes.ahead.iter().flat_map(move |(table, ahead)| {
        let pieces = schema.only(table).into_iter().flat_map(move |own| ahead.leaving(span, own));
        pieces.map(move |piece| {
            let (epoch, latest, entries) = piece?;
            let mut record = Record::new(epoch, latest);
            record.lists[table].ahead = entries.into();
            Some(record)
        })
    });
    entries.chain(nodes.waiting.iter().flat_map(move |(table, waiting)| {
        waiting.leaving(span).map(move |piece| {
            let (epoch, latest, changes) = piece?;
            let mut record = Record::new(epoch, latest);
            record.waiting[table] = changes.into();
            Some(record)
        })
    }))
}

/// All that waited at one epoch, in any table.
#[derive(Default)]
pub(crate) struct Recalled {
    ahead: Sections<Ahead>,
    waiting: Sections<Waitlist>,
}

impl Recalled {
    /// Gathers it from the files in `dir`, and from what is still in memory. Blocks.
    pub fn read(dir: &Path, state: &State, epoch: Epoch) -> Result<Self, StoreError> {
        let (clock, schema) = (state.timeline().at(epoch).clock, &state.schema);
        let slots = |table| schema.type_index(table).map_or(0, |at| state.nodes[at].slot_count);
        let (mut entries, mut others) = (Vec::new(), Vec::new());
        for file in state.waited.needed_at(epoch, clock) {
            let nonsense = || Damage::new(&dir.join(&file.name), "a record makes no sense");
            for bytes in frames(Loaded::read(dir, Some(file))?.bytes()) {
                let bytes = bytes.map_err(|_| nonsense())?;
                // Most pieces are for other epochs, and are not worth decoding.
                let head = Fields(bytes).only(1).ok().zip(Fields(bytes).only(2).ok());
                let (first, latest): (Epoch, Time) = head.ok_or_else(nonsense)?;
                if first <= epoch && clock < latest {
                    let record = shoal_wire::decode::<Record>(bytes).ok();
                    let Record { lists, waiting, .. } =
                        record.filter(|it| it.fits(slots, schema)).ok_or_else(nonsense)?;
                    entries
                        .extend(lists.iter().map(|(table, it)| (table, (first, it.ahead.clone()))));
                    others.extend(waiting.iter().map(|(table, it)| (table, (first, it.clone()))));
                }
            }
        }
        for nodes in &state.nodes {
            for (table, ahead) in nodes.ahead.iter() {
                entries.extend(ahead.runs_at(epoch, clock).map(|run| (table, run)));
            }
            for (table, waiting) in nodes.waiting.iter() {
                others.extend(waiting.runs_at(epoch, clock).map(|run| (table, run)));
            }
        }
        // The pieces of one epoch keep their order.
        entries.sort_by_key(|(_, run)| run.0);
        others.sort_by_key(|(_, run)| run.0);
        let mut all = Self::default();
        entries.into_iter().for_each(|(table, (epoch, it))| all.ahead[table].push(epoch, it));
        others.into_iter().for_each(|(table, (epoch, it))| all.waiting[table].push(epoch, it));
        Ok(all)
    }

    /// The state in which its epoch is read. It is right for no other.
    pub fn put_in(&self, state: &State) -> State {
        let mut state = state.clone();
        let State { schema, nodes, .. } = &mut state;
        for (table, it) in self.ahead.iter() {
            schema.type_index(table).inspect(|&at| nodes[at].ahead[table] = it.clone());
        }
        for (table, it) in self.waiting.iter() {
            schema.type_index(table).inspect(|&at| nodes[at].waiting[table] = it.clone());
        }
        state
    }

    /// The memory that it takes, with the index that a read builds of its entries.
    fn bytes(&self) -> u64 {
        let of_others = self.waiting.values().map(|it| it.bytes() + it.overhead_bytes());
        self.ahead.values().map(|it| 3 * it.bytes()).chain(of_others).sum()
    }
}

/// The epochs that have been recalled lately, from the last that was used.
#[derive(Default)]
pub(crate) struct Cache {
    epochs: VecDeque<Cached>,
    /// The memory that they may take. The first is kept in any case.
    pub limit: u64,
}

struct Cached {
    epoch: Epoch,
    recalled: Arc<Recalled>,
    bytes: u64,
    unused_evictions: u32,
}

impl Cache {
    pub fn get(&mut self, epoch: Epoch) -> Option<Arc<Recalled>> {
        let found = self.epochs.remove(self.epochs.iter().position(|it| it.epoch == epoch)?)?;
        self.epochs.push_front(Cached { unused_evictions: 0, ..found });
        Some(self.epochs[0].recalled.clone())
    }

    pub fn add(&mut self, epoch: Epoch, recalled: Arc<Recalled>) {
        let bytes = recalled.bytes();
        self.epochs.push_front(Cached { epoch, recalled, bytes, unused_evictions: 0 });
        while self.epochs.len() > 1 && self.bytes() > self.limit {
            self.epochs.pop_back();
        }
    }

    /// Forgets the epochs that are no longer read.
    pub fn evict(&mut self) {
        self.epochs.iter_mut().for_each(|it| it.unused_evictions += 1);
        self.epochs.retain(|it| it.unused_evictions <= UNUSED_EVICTIONS);
    }

    pub fn bytes(&self) -> u64 {
        self.epochs.iter().map(|it| it.bytes).sum()
    }
}
