//! The versions of quiet nodes, in a few bytes each.
//!
//! A node *rests* while it has one version, and that is only on disk. It then needs no head and no page in the
//! [index](super::index), but only the version's stamp, time and location. Nodes in neighboring slots were imported or
//! created together, so those numbers are kept as [differences](crate::narrow).
//!
//! Whoever looks here goes on to read the disk or to write a row, so it is worth no more than a plain lock.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::RwLock;

use super::version::{Stamp, Version};
use crate::Epoch;
use crate::narrow::{Narrow, ROWS};

/// Consecutive tables have different locks, of which there are this many.
const LOCKS: usize = 16;

/// A version's epoch, its place in that epoch, its time, and how far its location is from its slot.
type Table = Narrow<4>;

#[derive(Default)]
pub(super) struct Resting {
    tables: [RwLock<Vec<Option<Box<Table>>>>; LOCKS],
    bytes: AtomicU64,
}

/// The lock of a slot, its table among those of that lock, and its row there.
fn address(slot: u32) -> (usize, usize, usize) {
    let table = slot as usize / ROWS;
    (table % LOCKS, table / LOCKS, slot as usize % ROWS)
}

pub(super) fn numbers(slot: u32, stamp: Stamp, time: i64, location: u32) -> [u64; 4] {
    let distance = u64::from(location).wrapping_sub(slot.into());
    [stamp.epoch().0, stamp.0 & u64::from(Stamp::MAX_PLACE), time as u64, distance]
}

impl Resting {
    /// About what a node takes here, if times are milliseconds.
    pub const NODE_BYTES: u64 = 6;

    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    /// The version of a node that rests. Otherwise it calls `instead`, during which the node cannot begin to.
    pub fn get_or<T>(&self, slot: u32, instead: impl FnOnce() -> T) -> Result<Version, T> {
        let (lock, table, row) = address(slot);
        let tables = self.tables[lock].read();
        let numbers = tables.get(table).and_then(|it| it.as_ref()?.get(row));
        let [epoch, place, time, distance] = numbers.ok_or_else(instead)?;
        let (stamp, location) = (Stamp::new(Epoch(epoch), place as u32), distance as u32);
        let location = Some(location.wrapping_add(slot));
        Ok(Version { stamp, time: time as i64, location, frame: None })
    }

    /// Gives a node its one version, which must have a location.
    pub fn set(&self, slot: u32, version: Version) {
        self.set_all([(slot, version)].into_iter());
    }

    /// The same for many nodes. It is quickest if they are in order.
    pub fn set_all(&self, versions: impl Iterator<Item = (u32, Version)>) {
        let mut versions = versions.peekable();
        while let Some(&(first, _)) = versions.peek() {
            let (lock, at, _) = address(first);
            let mut tables = self.tables[lock].write();
            if tables.len() <= at {
                tables.resize_with(at + 1, || None);
            }
            let before = tables[at].as_ref().map_or(0, |table| table.bytes());
            let table = tables[at].get_or_insert_default();
            let is_near = |it: &(u32, Version)| it.0 as usize / ROWS == first as usize / ROWS;
            while let Some((slot, Version { stamp, time, location, .. })) =
                versions.next_if(is_near)
            {
                let location = location.expect("only a saved version rests");
                table.set(address(slot).2, numbers(slot, stamp, time, location));
            }
            self.bytes.fetch_add(table.bytes().wrapping_sub(before), Relaxed);
        }
    }

    /// Forgets a node's version.
    pub fn clear(&self, slot: u32) {
        let (lock, at, row) = address(slot);
        if let Some(entry) = self.tables[lock].write().get_mut(at) {
            entry.as_mut().into_iter().for_each(|table| table.clear(row));
            let unused = entry.take_if(|table| table.is_empty() && table.is_intact());
            self.bytes.fetch_sub(unused.map_or(0, |table| table.bytes()), Relaxed);
        }
    }

    /// Whether it is unchanged in memory. `pace` is told each amount checked, and may sleep.
    pub fn is_intact(&self, pace: &mut dyn FnMut(u64)) -> bool {
        self.tables.iter().all(|tables| {
            let count = tables.read().len();
            (0..count).all(|at| {
                let found = tables.read()[at].as_ref().map(|it| (it.is_intact(), it.bytes()));
                found.inspect(|it| pace(it.1)).is_none_or(|it| it.0)
            })
        })
    }
}
