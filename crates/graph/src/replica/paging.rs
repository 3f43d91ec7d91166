//! Moves the tables of quiet nodes to the [disk](crate::disk::scratch), while what is being read does not fit in memory.
//!
//! Whatever needs one of them later brings it back if there is room, and otherwise reads the disk. They still count as [fixed](Replica::fixed_bytes), since a start
//! loads them all.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use super::Replica;
use crate::disk::scratch::Scratch;

/// No more than about this much waits in memory for its sync.
const FLUSHED_BYTES: u64 = 8 << 20;

impl Replica {
    /// The memory of its tables of nodes, and how much more they would take if none of them were on the disk.
    pub fn node_memory(&self) -> [u64; 2] {
        let nodes = &self.state.load().nodes;
        [nodes.iter().map(|it| it.bytes()).sum(), nodes.iter().map(|it| it.out_bytes()).sum()]
    }

    /// Moves out what it can of those, for as long as `goes_on` says so. That changes no answer. If it fails, the
    /// rest stays in memory.
    pub fn page_out_nodes(&self, goes_on: &dyn Fn() -> bool) -> io::Result<()> {
        let mut own = self.scratch.lock();
        if self.is_disk_short.load(Relaxed) {
            return Ok(());
        }
        let new = || Scratch::new(&self.folder.dir, self.returning_bytes.clone());
        let scratch = own.clone().map_or_else(new, Ok)?;
        let (scratch, mut unflushed) = (&*own.insert(scratch), 0);
        // If the last flush failed, nothing more is moved until the disk works again.
        scratch.flush()?;
        let mut after_step = |bytes| {
            unflushed += bytes;
            if unflushed >= FLUSHED_BYTES {
                unflushed = 0;
                scratch.flush()?;
            }
            Ok(goes_on())
        };
        for at in 0..self.present_schema().node_types.len() {
            let state = self.state.load_full();
            let groups = state.rows.iter().filter(|rows| rows.of_type == at);
            let (nodes, stores) =
                (state.nodes[at].clone(), Vec::from_iter(groups.map(|rows| rows.store.clone())));
            drop(state);
            // Nearly every batch reads the rows of its nodes, so those tell which nodes are in use.
            let is_quiet = |slots: Range<u32>| stores.iter().all(|it| it.is_asleep(slots.clone()));
            if !(nodes.directory.cool(scratch, &mut after_step)?
                && nodes.page_out_slots(scratch, is_quiet, &self.applier, &mut after_step)?)
            {
                break;
            }
        }
        scratch.flush()
    }
}
