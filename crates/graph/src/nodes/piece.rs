//! One piece of the [directory](super::directory).
//!
//! A new life goes into a small hash table, which is emptied into a [packed](super::packed) one whenever it has grown
//! to a share of that. While memory is short, both are emptied into a [cold](super::cold) one on the disk. An id that is
//! then looked up or written to is *woken*: its lives come back to memory. So those that stay there are the quiet ones.

use std::collections::HashMap;
use std::sync::Arc;

use foldhash::fast::RandomState;

use super::cold::Cold;
use super::life::Life;
use super::packed::Packed;
use crate::disk::scratch::Scratch;
use crate::{Epoch, Handle, NodeId, Time};

/// A piece is packed once its recent lives are one in this many of the others, and more than the second number. The
/// hash table has just filled up at that many.
const RECENT: (usize, usize) = (12, 28);
/// Its lives go to the disk only while those in memory are more than one in this many of those that are there.
const WARM_SHARE: usize = 8;
/// The lives that were woken go back to the disk with at least as many new ones, or else after this many ticks.
const WOKEN_TICKS: u64 = 1200;

/// A node's [`Life`] without its id, which is the table's key.
#[derive(Clone, Copy)]
struct Entry {
    handle: Handle,
    born: Epoch,
    active: Time,
}

impl Entry {
    fn of(self, id: NodeId) -> Life {
        Life { id, handle: self.handle, born: self.born, active: self.active }
    }
}

#[derive(Default)]
pub(super) struct Piece {
    pub packed: Packed,
    /// The lives that are later than those.
    latest: HashMap<NodeId, Entry, RandomState>,
    /// The earlier lives of ids that were dropped and created anew, oldest first.
    earlier: HashMap<NodeId, Vec<Entry>, RandomState>,
    /// The digests of all those lives, combined by XOR. A change takes out the digest of the life that it
    /// finds, so it cannot hide damage to that life.
    checksum: u64,
    /// The lives on the disk, which are earlier than any other of their ids.
    pub cold: Option<Box<Cold>>,
    /// The tick at which they went there, and how many have been woken since.
    cooled_at: u64,
    woken: usize,
}

impl Piece {
    /// The lives of one id must be oldest first.
    pub fn new(lives: &[Life]) -> Self {
        Self { packed: Packed::new(lives), checksum: digest(lives), ..Self::default() }
    }

    /// Its lives in memory. Those of one id are oldest first.
    fn warm(&self) -> impl Iterator<Item = Life> {
        let earlier =
            self.earlier.iter().flat_map(|(&id, all)| all.iter().map(move |it| it.of(id)));
        let latest = self.latest.iter().map(|(&id, entry)| entry.of(id));
        self.packed.lives().chain(earlier).chain(latest)
    }

    fn warm_len(&self) -> usize {
        self.packed.len() + self.latest.len()
    }

    fn to_vec(&self) -> Vec<Life> {
        let mut lives = Vec::with_capacity(self.warm_len());
        self.warm().for_each(|life| lives.push(life));
        lives
    }

    /// All its lives. Those of one id are oldest first.
    pub fn lives(&self) -> Vec<Life> {
        let Some(cold) = &self.cold else { return self.to_vec() };
        cold.lives().into_iter().map(|(_, life)| life).chain(self.warm()).collect()
    }

    /// The last life of an id that had begun by an epoch. It may read the disk.
    pub fn get(&self, id: NodeId, epoch: Epoch) -> Option<Life> {
        self.get_warm(id, epoch).or_else(|| {
            let lives = self.cold.as_ref()?.lives_of(id).into_iter();
            lives.map(|(_, life)| life).rfind(|life| life.born <= epoch)
        })
    }

    /// The same, if that life is in memory.
    #[inline(always)]
    pub fn get_warm(&self, id: NodeId, epoch: Epoch) -> Option<Life> {
        let recent = || match self.latest.get(&id)? {
            latest if latest.born <= epoch => Some(latest),
            _ => self.earlier.get(&id)?.iter().rfind(|entry| entry.born <= epoch),
        };
        let packed = || self.packed.find(id, epoch).map(|place| self.packed.life(place));
        recent().map(|entry| entry.of(id)).or_else(packed)
    }

    /// Adds a life that is later than any other of its id.
    pub fn insert(&mut self, life: Life) {
        if self.latest.len() >= RECENT.1.max(self.packed.len() / RECENT.0) {
            self.pack(&self.to_vec());
        }
        self.checksum ^= life.digest();
        let Life { id, handle, born, active } = life;
        if let Some(earlier) = self.latest.insert(id, Entry { handle, born, active }) {
            // Few ids have more than one earlier life, so the list gets no room to spare.
            self.earlier.entry(id).or_insert_with(|| Vec::with_capacity(1)).push(earlier);
        }
    }

    /// Brings the lives of an id back from the disk, unless it has a later one in memory.
    pub fn wake(&mut self, id: NodeId) {
        let cold = self.cold.as_ref().filter(|_| self.get_warm(id, Epoch(u64::MAX)).is_none());
        for (place, life) in cold.map_or(Vec::new(), |cold| cold.lives_of(id)) {
            self.take_cold(place);
            self.insert(life);
            self.woken += 1;
        }
    }

    /// Notes a time in the last life of an id. Returns false if it has none in memory.
    #[inline(always)]
    pub fn note_active(&mut self, id: NodeId, time: Time) -> bool {
        let before = if let Some(entry) = self.latest.get_mut(&id) {
            let before = entry.of(id);
            entry.active = time.max(before.active);
            before
        } else {
            let Some(place) = self.packed.find(id, Epoch(u64::MAX)) else { return false };
            let before = self.packed.life(place);
            if before.active < time {
                self.packed.set_active(place, time);
            }
            before
        };
        if before.active < time {
            self.checksum ^= before.digest() ^ Life { active: time, ..before }.digest();
        }
        true
    }

    /// Forgets the lives that are not `needed`.
    pub fn retain(&mut self, needed: impl Fn(&Life) -> bool) {
        let cold = self.cold.iter().flat_map(|cold| cold.lives());
        let needless = Vec::from_iter(cold.filter(|(_, life)| !needed(life)));
        needless.into_iter().for_each(|(place, _)| self.take_cold(place));
        if !self.warm().all(|life| needed(&life)) {
            let mut lives = self.to_vec();
            lives.extract_if(.., |it| !needed(it)).for_each(|it| self.checksum ^= it.digest());
            self.pack(&lives);
        }
    }

    /// Whether it is worth moving its lives to the disk at this tick.
    pub fn is_due_to_cool(&self, tick: u64) -> bool {
        let (warm, cold) = (self.warm_len(), self.cold.as_ref().map_or(0, |cold| cold.len()));
        warm > cold / WARM_SHARE && (2 * self.woken <= warm || tick >= self.cooled_at + WOKEN_TICKS)
    }

    /// The same piece with all its lives on the disk.
    pub fn cooled(&self, scratch: &Arc<Scratch>, tick: u64) -> Self {
        let cold = Some(Box::new(Cold::new(&self.lives(), scratch)));
        Self { cold, cooled_at: tick, ..Self::default() }
    }

    /// Whether it holds the lives that it was given, and a look-up finds each of them.
    pub fn is_intact(&self) -> bool {
        let is_found = |life: &Life| self.get_warm(life.id, life.born).is_some();
        self.warm().filter(is_found).fold(0, |sum, life| sum ^ life.digest()) == self.checksum
            && self.cold.as_ref().is_none_or(|cold| cold.is_intact())
    }

    /// An estimate of its memory, which assumes that each id in `earlier` has one life there. And about how much more
    /// it would take with nothing on the disk.
    pub fn bytes(&self) -> [usize; 2] {
        let [cold, out] = self.cold.as_ref().map_or([0; 2], |it| [it.bytes(), it.out_bytes()]);
        let tables = table_bytes(&self.latest) + table_bytes(&self.earlier);
        [self.packed.bytes() + tables + self.earlier.len() * Life::BYTES + cold, out]
    }

    /// Replaces its lives in memory. That leaves the checksum as it is.
    fn pack(&mut self, lives: &[Life]) {
        (self.packed, self.latest, self.earlier) =
            (Packed::new(lives), HashMap::default(), HashMap::default());
    }

    fn take_cold(&mut self, place: usize) {
        self.cold.iter_mut().for_each(|cold| cold.take(place));
        self.cold.take_if(|cold| cold.len() == 0 && cold.is_intact());
    }
}

fn digest(lives: &[Life]) -> u64 {
    lives.iter().fold(0, |sum, life| sum ^ life.digest())
}

/// Estimates a hash table's memory. Its number of places is a power of two, each has one control byte,
/// and it grows when seven eighths are full.
fn table_bytes<V>(table: &HashMap<NodeId, V, RandomState>) -> usize {
    let places = if table.capacity() == 0 { 0 } else { table.capacity().next_power_of_two() };
    places * (size_of::<(NodeId, V)>() + 1)
}
