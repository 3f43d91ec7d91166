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
        // What lingers in memory is in the files too.
        let mut rest = state.clone();
        rest.forget_waited(state.waited.clock);
        for tables in &rest.times {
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
