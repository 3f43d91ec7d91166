//! What [waited](crate::time::waited) for the clock at an earlier epoch, read back from the disk.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;

use shoal_wire::Fields;

use crate::disk::loaded::Loaded;
use crate::packed::frames;
use crate::record::Record;
use crate::sections::Sections;
use crate::state::State;
use crate::time::ahead::Ahead;
use crate::time::waitlist::Waitlist;
use crate::{Damage, Epoch, StoreError, Time};

/// What was recalled is forgotten once it has not been used during this many evictions.
const UNUSED_EVICTIONS: u32 = 10;

/// All that waited at one epoch, in any table.
#[derive(Default)]
pub(super) struct Recalled {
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
        for tables in &state.times {
            for (table, ahead) in tables.ahead.iter() {
                entries.extend(ahead.runs_at(epoch, clock).map(|run| (table, run)));
            }
            for (table, waiting) in tables.waiting.iter() {
                others.extend(waiting.runs_at(epoch, clock).map(|run| (table, run)));
            }
        }
        // The pieces of one epoch keep their order.
        entries.sort_by_key(|(_, run)| run.0);
        others.sort_by_key(|(_, run)| run.0);
        let mut all = Self::default();
        entries.into_iter().for_each(|(table, (epoch, it))| all.ahead[table].push(epoch, it));
        others.into_iter().for_each(|(table, (epoch, it))| all.waiting[table].push(epoch, it));
        all.ahead.iter_mut().for_each(|(_, it)| it.update_index(clock));
        all.waiting.iter_mut().for_each(|(_, it)| it.update_index(clock));
        Ok(all)
    }

    /// All that a state has in memory. That serves each of its epochs that needs no file.
    fn of(state: &State) -> Self {
        let mut all = Self::default();
        for tables in &state.times {
            tables.ahead.iter().for_each(|(table, it)| all.ahead[table] = it.clone());
            tables.waiting.iter().for_each(|(table, it)| all.waiting[table] = it.clone());
        }
        all
    }

    /// The state in which its epoch is read. It is right for no other.
    pub fn put_in(&self, state: &State) -> State {
        let mut state = state.clone();
        let State { schema, times, .. } = &mut state;
        for (table, it) in self.ahead.iter() {
            schema.type_index(table).inspect(|&at| times[at].ahead[table] = it.clone());
        }
        for (table, it) in self.waiting.iter() {
            schema.type_index(table).inspect(|&at| times[at].waiting[table] = it.clone());
        }
        state
    }

    /// The memory that it takes.
    fn bytes(&self) -> u64 {
        let of_others = self.waiting.values().map(|it| it.bytes());
        self.ahead.values().map(Ahead::bytes).chain(of_others).sum()
    }
}

/// The epochs that have been recalled lately, from the last that was used.
#[derive(Default)]
pub(super) struct Cache {
    epochs: VecDeque<Cached>,
    /// What memory held before the last checkpoint, for the batches that were under way then.
    lingering: Option<Lingering>,
    /// The memory that they may take. The first is kept in any case.
    pub limit: u64,
}

struct Cached {
    epoch: Epoch,
    recalled: Arc<Recalled>,
    bytes: u64,
    unused_evictions: u32,
}

/// It serves the epochs up to `last` whose clocks are not before `moved`.
pub(super) struct Lingering {
    last: Epoch,
    moved: Time,
    recalled: Arc<Recalled>,
    /// At least the memory that later states do not share.
    bytes: u64,
}

impl Lingering {
    /// What a state has in memory, before a checkpoint takes from it what the clock has reached.
    pub fn of(state: &State) -> Self {
        let (recalled, last, moved) = (Recalled::of(state), state.applied, state.waited.clock);
        let indexes = recalled.waiting.values().map(|it| it.index().live_bytes());
        let indexes = indexes.chain(recalled.ahead.values().map(|it| it.index().live_bytes()));
        let bytes = state.reached_bytes() + indexes.sum::<u64>();
        Self { last, moved, recalled: recalled.into(), bytes }
    }
}

impl Cache {
    /// What waited at an epoch, which has this clock.
    pub fn get(&mut self, epoch: Epoch, clock: Time) -> Option<Arc<Recalled>> {
        if let Some(it) = self.lingering.as_ref().filter(|it| epoch <= it.last && it.moved <= clock)
        {
            return Some(it.recalled.clone());
        }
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

    /// Keeps it for a while, if there is room. Each live batch is at an epoch of its own, which would otherwise be recalled.
    pub fn linger(&mut self, lingering: Lingering) {
        self.lingering = None;
        self.lingering = (self.bytes() + lingering.bytes <= self.limit).then_some(lingering);
    }

    /// Forgets the epochs that are no longer read. Few reads are of an epoch before `in_use`.
    pub fn evict(&mut self, in_use: Epoch) {
        let is_short = self.bytes() > self.limit;
        self.lingering.take_if(|it| is_short || it.last <= in_use);
        self.epochs.iter_mut().for_each(|it| it.unused_evictions += 1);
        self.epochs.retain(|it| it.unused_evictions <= UNUSED_EVICTIONS);
    }

    pub fn bytes(&self) -> u64 {
        self.epochs.iter().map(|it| it.bytes).chain(self.lingering.iter().map(|it| it.bytes)).sum()
    }
}
