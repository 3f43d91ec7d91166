//! This partition's share of the directory, which says where the node with an id lives.
//!
//! Imported nodes are in an immutable table. Written ones go into a small hash table, which is emptied into a
//! [packed](super::packed) one whenever it has grown to a share of that. In a graph that drops idle nodes the imported
//! ones are packed too, because there the time of each node's latest row or edge is kept beside it.
//!
//! An id that is dropped and then written again becomes a new node. Each such node is one *life* of the
//! id, and earlier lives are kept for as long as old epochs need them.

use std::collections::HashMap;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::fast::RandomState;
use parking_lot::RwLock;

use super::imported::ImportedDirectory;
use super::life::Life;
use super::packed::Packed;
use crate::machine::prefetch_all;
use crate::{Epoch, Handle, NodeId, Time, mix};

/// The tables of written nodes are split into this many *pieces*, each with its own lock, so that nobody waits long
/// while one grows or is saved.
pub(super) const PIECES: usize = 256;

/// A piece is packed once its recent lives are one in this many of the others, and more than the second number. The
/// hash table has just filled up at that many.
const RECENT: (usize, usize) = (12, 28);

/// The most ids that are handled before the locks on the pieces are released.
const TOGETHER: usize = 4096;
/// Ids are looked up in groups of this size, and a whole group is prefetched first.
const PREFETCHED: usize = 256;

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
struct Piece {
    packed: Packed,
    /// The lives that are later than those.
    latest: HashMap<NodeId, Entry, RandomState>,
    /// The earlier lives of ids that were dropped and created anew, oldest first.
    earlier: HashMap<NodeId, Vec<Entry>, RandomState>,
    /// The digests of all its lives, combined by XOR. A change takes out the digest of the life that it
    /// finds, so it cannot hide damage to that life.
    checksum: u64,
}

impl Piece {
    /// All its lives. Those of one id are oldest first.
    fn lives(&self) -> impl Iterator<Item = Life> {
        let earlier =
            self.earlier.iter().flat_map(|(&id, all)| all.iter().map(move |it| it.of(id)));
        let latest = self.latest.iter().map(|(&id, entry)| entry.of(id));
        self.packed.lives().chain(earlier).chain(latest)
    }

    fn to_vec(&self) -> Vec<Life> {
        let mut lives = Vec::with_capacity(self.packed.len() + self.latest.len());
        self.lives().for_each(|life| lives.push(life));
        lives
    }

    /// The last life of an id that had begun by an epoch.
    #[inline(always)]
    fn get(&self, id: NodeId, epoch: Epoch) -> Option<Life> {
        let recent = || match self.latest.get(&id)? {
            latest if latest.born <= epoch => Some(latest),
            _ => self.earlier.get(&id)?.iter().rfind(|entry| entry.born <= epoch),
        };
        let packed = || self.packed.find(id, epoch).map(|place| self.packed.life(place));
        recent().map(|entry| entry.of(id)).or_else(packed)
    }

    #[inline(always)]
    fn note_active(&mut self, id: NodeId, time: Time) -> Option<()> {
        let before = if let Some(entry) = self.latest.get_mut(&id) {
            let before = Some(entry.of(id)).filter(|it| it.active < time)?;
            entry.active = time;
            before
        } else {
            let place = self.packed.find(id, Epoch(u64::MAX))?;
            let before = Some(self.packed.life(place)).filter(|it| it.active < time)?;
            self.packed.set_active(place, time);
            before
        };
        self.checksum ^= before.digest() ^ Life { active: time, ..before }.digest();
        Some(())
    }

    /// Replaces its lives. That leaves the checksum as it is.
    fn pack(&mut self, lives: &[Life]) {
        *self = Self { packed: Packed::new(lives), checksum: self.checksum, ..Self::default() };
    }

    /// An estimate of its memory, which assumes that each id in `earlier` has one life there.
    fn bytes(&self) -> usize {
        self.packed.bytes()
            + table_bytes(&self.latest)
            + table_bytes(&self.earlier)
            + self.earlier.len() * Life::BYTES
    }
}

/// Estimates a hash table's memory. Its number of places is a power of two, each has one control byte,
/// and it grows when seven eighths are full.
fn table_bytes<V>(table: &HashMap<NodeId, V, RandomState>) -> usize {
    let places = if table.capacity() == 0 { 0 } else { table.capacity().next_power_of_two() };
    places * (size_of::<(NodeId, V)>() + 1)
}

pub(crate) struct Directory {
    pub(super) imported: ImportedDirectory,
    pieces: Box<[RwLock<Piece>]>,
    /// The memory of all pieces, which a server asks for too often to lock each of them.
    written_bytes: AtomicUsize,
}

impl Directory {
    pub fn new(imported: ImportedDirectory) -> Self {
        Self {
            imported,
            pieces: (0..PIECES).map(|_| RwLock::default()).collect(),
            written_bytes: 0.into(),
        }
    }

    /// Calls `each` with the node that has each id, at an epoch whose window has this horizon.
    pub fn get_each(
        &self,
        ids: &[NodeId],
        (epoch, horizon): (Epoch, Time),
        mut each: impl FnMut(Option<Life>),
    ) {
        let mut lives = Vec::with_capacity(ids.len().min(TOGETHER));
        let mut written = Vec::new();
        for ids in ids.chunks(TOGETHER) {
            for ids in ids.chunks(PREFETCHED) {
                prefetch_all(ids, |&id, fetch| fetch.add(self.imported.first_bucket(id)));
                lives.extend(ids.iter().map(|&id| {
                    let handle = self.imported.get(id)?;
                    Some(Life { id, handle, born: Epoch::IMPORT, active: Time::MAX })
                }));
            }
            written.clear();
            written.extend(ids.iter().copied().enumerate().filter(|&(at, _)| lives[at].is_none()));
            let pieces = self.lock(written.iter().map(|&(_, id)| id), RwLock::read);
            let piece = |id| &**pieces[piece_of(id)].as_ref().expect("it was locked");
            for group in written.chunks(PREFETCHED) {
                prefetch(group.iter().map(|&(_, id)| (piece(id), id)));
                for &(at, id) in group {
                    lives[at] = piece(id).get(id, epoch).filter(|it| it.exists_at(epoch, horizon));
                }
            }
            drop(pieces);
            lives.drain(..).for_each(&mut each);
        }
    }

    /// The last life of an id that was written, and had begun by an epoch.
    pub fn written(&self, id: NodeId, epoch: Epoch) -> Option<Life> {
        self.pieces[piece_of(id)].read().get(id, epoch)
    }

    /// The handle of each life that an id has had up to an epoch, as far as those are remembered.
    pub fn handles_of(&self, id: NodeId, epoch: Epoch) -> impl Iterator<Item = Handle> {
        let earlier = move |it: &Life| self.written(id, Epoch(it.born.0 - 1));
        let written = std::iter::successors(self.written(id, epoch), earlier);
        written.map(|it| it.handle).chain(self.imported.get(id))
    }

    /// Gives a piece its lives, before it has any. Those of one id must be oldest first.
    pub(super) fn fill(&self, piece: usize, lives: &[Life]) {
        let mut piece = self.pieces[piece].write();
        piece.checksum = lives.iter().fold(0, |sum, life| sum ^ life.digest());
        piece.pack(lives);
        self.note_resize(0, &piece);
    }

    /// Adds a life that is later than any other of its id.
    pub fn insert(&self, life: Life) {
        let Life { id, handle, born, active } = life;
        let mut piece = self.pieces[piece_of(id)].write();
        let before = piece.bytes();
        if piece.latest.len() >= RECENT.1.max(piece.packed.len() / RECENT.0) {
            let lives = piece.to_vec();
            piece.pack(&lives);
        }
        piece.checksum ^= life.digest();
        if let Some(earlier) = piece.latest.insert(id, Entry { handle, born, active }) {
            // Few ids have more than one earlier life, so the list gets no room to spare.
            piece.earlier.entry(id).or_insert_with(|| Vec::with_capacity(1)).push(earlier);
        }
        self.note_resize(before, &piece);
    }

    fn note_resize(&self, before: usize, piece: &Piece) {
        if piece.bytes() != before {
            self.written_bytes.fetch_add(piece.bytes().wrapping_sub(before), Relaxed);
        }
    }

    /// Notes that the node with each of these ids got a row or an edge.
    pub fn note_active(&self, activity: &[(NodeId, Time)]) {
        for activity in activity.chunks(TOGETHER) {
            let mut pieces = self.lock(activity.iter().map(|&(id, _)| id), RwLock::write);
            for group in activity.chunks(PREFETCHED) {
                let piece = |id| &**pieces[piece_of(id)].as_ref().expect("it was locked");
                prefetch(group.iter().map(|&(id, _)| (piece(id), id)));
                for &(id, time) in group {
                    pieces[piece_of(id)].as_mut().expect("it was locked").note_active(id, time);
                }
            }
        }
    }

    /// Forgets the lives in one piece that are not `needed`.
    pub(super) fn retain(&self, piece: usize, needed: impl Fn(&Life) -> bool) {
        if self.pieces[piece].read().lives().all(|life| needed(&life)) {
            return;
        }
        let mut piece = self.pieces[piece].write();
        let (before, mut lives) = (piece.bytes(), piece.to_vec());
        lives.extract_if(.., |life| !needed(life)).for_each(|life| piece.checksum ^= life.digest());
        piece.pack(&lives);
        self.note_resize(before, &piece);
    }

    /// The lives in one piece. Those of one id are oldest first.
    pub(super) fn lives(&self, piece: usize) -> Vec<Life> {
        self.pieces[piece].read().to_vec()
    }

    /// Whether one piece holds the lives that it was given, and a look-up finds each of them.
    pub(super) fn is_intact(&self, piece: usize) -> bool {
        let piece = self.pieces[piece].read();
        let is_found = |life: &Life| piece.get(life.id, life.born).is_some();
        piece.lives().filter(is_found).fold(0, |sum, life| sum ^ life.digest()) == piece.checksum
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> u64 {
        (self.imported.0.bytes().len() + self.written_bytes.load(Relaxed)) as u64
    }

    /// Locks all the pieces that hold these ids, in ascending order. Taking a lock waits for all
    /// earlier cache misses, so with a lock for each id no two look-ups would overlap.
    fn lock<'a, Guard>(
        &'a self,
        ids: impl Iterator<Item = NodeId>,
        lock: impl Fn(&'a RwLock<Piece>) -> Guard,
    ) -> [Option<Guard>; PIECES] {
        let mut is_needed = [false; PIECES];
        ids.for_each(|id| is_needed[piece_of(id)] = true);
        std::array::from_fn(|piece| is_needed[piece].then(|| lock(&self.pieces[piece])))
    }
}

/// Prefetches the packed lives of some ids.
#[inline(always)]
fn prefetch<'a>(ids: impl Iterator<Item = (&'a Piece, NodeId)> + Clone) {
    ids.clone().for_each(|(piece, id)| piece.packed.prefetch_bucket(id));
    ids.for_each(|(piece, id)| piece.packed.prefetch_lives(id));
}

/// The last piece gets twice as many ids as the first, and the others lie between. So the pieces
/// are packed one after another. The files of the directory are in this order.
#[inline(always)]
pub(super) fn piece_of(id: NodeId) -> usize {
    let even = mix(id.0 as u64) as u16 as usize;
    let skewed = even + even * ((1 << 16) - even) / (3 << 16);
    (skewed * PIECES) >> 16
}
