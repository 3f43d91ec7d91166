//! This partition's share of the directory, which says where the node with an id lives.
//!
//! Imported nodes are in an immutable table, and written ones in [pieces](super::piece). In a graph that drops idle nodes
//! the imported ones are there too, because the time of each node's latest row or edge is then kept beside it.
//!
//! An id that is dropped and then written again becomes a new node. Each such node is one *life* of the
//! id, and earlier lives are kept for as long as old epochs need them.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use parking_lot::{RwLock, RwLockUpgradableReadGuard};

use super::cold::Wanted;
use super::imported::ImportedDirectory;
use super::life::Life;
use super::piece::Piece;
use crate::disk::scratch::Scratch;
use crate::machine::prefetch_all;
use crate::{Epoch, Handle, NodeId, Time, mix};

/// The tables of written nodes are split into this many *pieces*, each with its own lock, so that nobody waits long
/// while one grows or is saved.
pub(super) const PIECES: usize = 256;

/// The most ids that are handled before the locks on the pieces are released.
const TOGETHER: usize = 4096;
/// Ids are looked up in groups of this size, and a whole group is prefetched first.
const PREFETCHED: usize = 256;

pub(crate) struct Directory {
    pub(super) imported: ImportedDirectory,
    pieces: Box<[RwLock<Piece>]>,
    /// The [`Piece::bytes`] of all pieces, which a server asks for too often to lock each of them.
    written_bytes: [AtomicUsize; 2],
    tick: AtomicU64,
}

impl Directory {
    pub fn new(imported: ImportedDirectory) -> Self {
        Self {
            imported,
            pieces: (0..PIECES).map(|_| RwLock::default()).collect(),
            written_bytes: Default::default(),
            tick: 0.into(),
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
        let (mut written, mut cold) = (Vec::new(), Vec::new());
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
                    let life = piece(id).get_warm(id, epoch);
                    lives[at] = life.filter(|it| it.exists_at(epoch, horizon));
                    if life.is_none()
                        && let Some(wanted) = piece(id).cold.as_ref().and_then(|it| it.wanted(id))
                    {
                        cold.push((at, wanted));
                    }
                }
            }
            drop(pieces);
            Wanted::fetch(cold.iter().map(|it| &it.1));
            for (at, _) in cold.drain(..) {
                let life = self.change(piece_of(ids[at]), |piece| {
                    piece.wake(ids[at]);
                    piece.get(ids[at], epoch)
                });
                lives[at] = life.filter(|it| it.exists_at(epoch, horizon));
            }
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
        self.change(piece, |piece| *piece = Piece::new(lives));
    }

    /// Adds a life that is later than any other of its id.
    pub fn insert(&self, life: Life) {
        self.change(piece_of(life.id), |piece| piece.insert(life));
    }

    fn change<T>(&self, piece: usize, change: impl FnOnce(&mut Piece) -> T) -> T {
        self.resize(&mut self.pieces[piece].write(), change)
    }

    /// Makes a change that may alter the size of a piece.
    fn resize<T>(&self, piece: &mut Piece, change: impl FnOnce(&mut Piece) -> T) -> T {
        let (before, outcome) = (piece.bytes(), change(piece));
        for ((all, before), after) in self.written_bytes.iter().zip(before).zip(piece.bytes()) {
            if after != before {
                all.fetch_add(after.wrapping_sub(before), Relaxed);
            }
        }
        outcome
    }

    /// Notes that the node with each of these ids got a row or an edge.
    pub fn note_active(&self, activity: &[(NodeId, Time)]) {
        let mut cold = Vec::new();
        for activity in activity.chunks(TOGETHER) {
            let mut pieces = self.lock(activity.iter().map(|&(id, _)| id), RwLock::write);
            for group in activity.chunks(PREFETCHED) {
                let piece = |id| &**pieces[piece_of(id)].as_ref().expect("it was locked");
                prefetch(group.iter().map(|&(id, _)| (piece(id), id)));
                for &(id, time) in group {
                    let piece = pieces[piece_of(id)].as_mut().expect("it was locked");
                    if !piece.note_active(id, time) {
                        cold.extend(
                            piece.cold.as_ref().and_then(|it| Some((id, time, it.wanted(id)?))),
                        );
                    }
                }
            }
            drop(pieces);
            Wanted::fetch(cold.iter().map(|it| &it.2));
            for (id, time, _) in cold.drain(..) {
                self.change(piece_of(id), |piece| {
                    piece.wake(id);
                    piece.note_active(id, time)
                });
            }
        }
    }

    /// Forgets the lives in one piece that are not `needed`.
    pub(super) fn retain(&self, piece: usize, needed: impl Fn(&Life) -> bool) {
        if !self.lives(piece).iter().all(&needed) {
            self.change(piece, |piece| piece.retain(needed));
        }
    }

    /// The lives in one piece. Those of one id are oldest first.
    pub(super) fn lives(&self, piece: usize) -> Vec<Life> {
        self.fetch(piece);
        self.pieces[piece].read().lives()
    }

    /// Has the kernel read all that a piece has on the disk, so that nobody waits for its lock meanwhile.
    fn fetch(&self, piece: usize) {
        let wanted = self.pieces[piece].read().cold.as_ref().map(|cold| cold.all_wanted());
        Wanted::fetch(wanted.iter());
    }

    /// Call it twice a second.
    pub(super) fn count_tick(&self) {
        self.tick.fetch_add(1, Relaxed);
    }

    /// Moves the lives of the pieces that are due to the disk. `after_step` is told each amount written, and says
    /// whether to go on. Returns whether it has finished.
    pub fn cool(
        &self,
        scratch: &Arc<Scratch>,
        after_step: &mut impl FnMut(u64) -> io::Result<bool>,
    ) -> io::Result<bool> {
        let tick = self.tick.load(Relaxed);
        for at in (0..PIECES).filter(|&at| self.pieces[at].read().is_due_to_cool(tick)) {
            self.fetch(at);
            let piece = self.pieces[at].upgradable_read();
            // Damage must stay where the scrub finds it.
            if piece.is_intact() {
                let new = piece.cooled(scratch, tick);
                let (written, mut piece) =
                    (new.bytes()[1], RwLockUpgradableReadGuard::upgrade(piece));
                let old = self.resize(&mut piece, |piece| std::mem::replace(piece, new));
                drop((piece, old));
                if !after_step(written as u64)? {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Whether one piece holds the lives that it was given, and a look-up finds each of them.
    pub(super) fn is_intact(&self, piece: usize) -> bool {
        self.pieces[piece].read().is_intact()
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> u64 {
        (self.imported.0.bytes().len() + self.written_bytes[0].load(Relaxed)) as u64
    }

    /// About how much more it would take with nothing on the disk.
    pub(super) fn out_bytes(&self) -> u64 {
        self.written_bytes[1].load(Relaxed) as u64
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
