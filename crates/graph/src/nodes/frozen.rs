//! Remembers when nodes were last active as of one epoch, while later epochs are applied.
//!
//! The tables have only the newest such time. That serves readers of any epoch, but a saved file must not depend
//! on how far its replica had got when it was written.

use foldhash::HashMap;
use parking_lot::Mutex;

use super::Nodes;
use super::life::Life;
use super::slots::VACANT;
use crate::record::Record;
use crate::{Handle, Schema, Time};

/// The applier waits for no more than this many lives to be looked up.
const TOGETHER: usize = 4096;

/// The times that later epochs have replaced. It is empty unless the graph drops idle nodes.
#[derive(Default)]
pub(crate) struct Frozen {
    pub(super) slots: Times,
    pub(super) directory: Times,
}

#[derive(Default)]
pub(super) struct Times(Mutex<HashMap<Handle, Time>>);

impl Frozen {
    /// Notes the times that a record is about to replace.
    pub fn note(&self, nodes: &Nodes, record: &Record, schema: &Schema) {
        let changes = &record.nodes[nodes.of_type];
        let mut times = self.slots.0.lock();
        for (slot, _) in record.activity(nodes.of_type, schema) {
            if slot < nodes.slot_count {
                let life = nodes.slots.life(slot);
                times.entry(life.handle).or_insert(life.active);
            }
        }
        let mut times = self.directory.0.lock();
        let ids = Vec::from_iter(changes.active_ids.iter().map(|&(id, _)| id));
        nodes.directory.get_each(&ids, (record.epoch, Time::MIN), |life| {
            if let Some(life) = life {
                times.entry(life.handle).or_insert(life.active);
            }
        });
    }
}

impl Times {
    /// Makes lives that have been read from their table before this call what they were at the frozen epoch.
    pub fn restore(&self, lives: &mut [Life]) {
        for lives in lives.chunks_mut(TOGETHER) {
            let times = self.0.lock();
            let nodes = lives.iter_mut().filter(|it| it.handle != VACANT.handle);
            nodes.for_each(|it| it.active = *times.get(&it.handle).unwrap_or(&it.active));
        }
    }
}
