//! Keeps the log of epochs within a share of this server's memory.
//!
//! Every write in the log takes memory on every server: its record in the catalog and in the mirror, and
//! the index of its stored parts. The catalog keeps a write for a replica that is away for up to twenty
//! minutes, which can be more than a server has room for. So each server estimates what the logs of its
//! graphs take. If that is too much, it asks the catalog to remove the oldest records as soon as a
//! majority has saved them. The replica that is away will then [copy](super::repair::copy) a peer's checkpoint.
//! A partition without a majority keeps its own last writes in the log, and the later ones go all the same.
//! It also needs the clock of every epoch that can be read. If those take half of the share, the oldest epochs expire early.
//!
//! A server that returns loads the whole log before it can ask for anything. So the roster says how
//! much memory each has, and the others keep the log within that too.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use shoal_catalog::{Command, EpochRecord, State, WriteRecord};
use shoal_types::{Epoch, PartitionId};
use tokio::time::Instant;

use super::Replicas;

const TICK: Duration = Duration::from_millis(500);
const CUT_TIMEOUT: Duration = Duration::from_secs(5);
const LOOK_AT_MEMORY_EVERY: Duration = Duration::from_secs(2);
/// The logs may take one byte in this many of a server's memory.
const SHARE: u64 = 8;
/// They may take this much however full the server is.
const LEAST_BYTES: u64 = 8 << 20;
/// About what an epoch, a write and a stored part take, with the slack of the tables that hold them.
const EPOCH_BYTES: usize = 256;
const WRITE_BYTES: usize = 352;
const PART_BYTES: usize = 160;
/// About what the catalog's members keep for each epoch that a backup lacks.
const NOTE_BYTES: u64 = 1024;
/// A record is held by the catalog's member, by its snapshot and by the mirror.
const COPIES: usize = 3;

/// One graph's log, which counts towards the server's total until this is dropped.
struct Backlog<'a> {
    all_graphs: &'a AtomicU64,
    /// The epochs that have a record, oldest first.
    epochs: VecDeque<Estimate>,
    /// The sum of their bytes.
    bytes: u64,
}

/// What the record of an epoch took when it had so many writes.
struct Estimate {
    epoch: Epoch,
    writes: usize,
    bytes: u64,
}

impl Backlog<'_> {
    fn follow(&mut self, state: &State, bytes_of: impl Fn(&EpochRecord) -> u64) {
        let estimate = |record: &EpochRecord| Estimate {
            epoch: record.epoch,
            writes: record.writes.len(),
            bytes: bytes_of(record),
        };
        let (before, last) = (self.bytes, self.epochs.back().map_or(Epoch(0), |it| it.epoch));
        let thinned = state.log.thinned();
        let changed = self.epochs.partition_point(|it| it.epoch <= thinned);
        for old in Vec::from_iter(self.epochs.drain(..changed)).into_iter().rev() {
            self.bytes -= old.bytes;
            if let Some(record) = state.log.record(old.epoch) {
                let new = if record.writes.len() == old.writes { old } else { estimate(record) };
                self.bytes += new.bytes;
                self.epochs.push_front(new);
            }
        }
        for new in state.log.after(last).map(|record| estimate(record)) {
            self.bytes += new.bytes;
            self.epochs.push_back(new);
        }
        self.all_graphs.fetch_add(self.bytes.wrapping_sub(before), Relaxed);
    }

    /// The last epoch that must go, if every graph is to give up the same share of its log and all
    /// together are to take no more than `allowed`. What is left up to the epoch `thinned` could not go
    /// before, so later epochs must make up for it.
    fn excess(&self, allowed: u64, thinned: Epoch) -> Option<Epoch> {
        let all = self.all_graphs.load(Relaxed);
        let excess = all.checked_sub(allowed).filter(|&excess| excess > 0)?;
        let mut left = (u128::from(self.bytes) * u128::from(excess) / u128::from(all)) as u64;
        let last = self.epochs.iter().filter(|it| it.epoch > thinned).find(|it| {
            left = left.saturating_sub(it.bytes);
            left == 0
        });
        last.or(self.epochs.back()).map(|it| it.epoch)
    }

    /// The epoch before which all must expire, if the records that have been `thinned` to a move of the clock are to
    /// take no more than this graph's part of `allowed`.
    fn first_affordable(&self, allowed: u64, thinned: Epoch) -> Option<Epoch> {
        let all = self.all_graphs.load(Relaxed).max(1);
        let most = u128::from(allowed) * u128::from(self.bytes) / u128::from(all);
        let moves = self.epochs.iter().rev().filter(|it| it.epoch <= thinned && it.writes == 0);
        let mut bytes = 0;
        let mut excess = moves.skip_while(|it| {
            bytes += u128::from(it.bytes);
            bytes <= most
        });
        excess.next().map(|it| it.epoch)
    }
}

impl Drop for Backlog<'_> {
    fn drop(&mut self) {
        self.all_graphs.fetch_sub(self.bytes, Relaxed);
    }
}

fn write_bytes(
    write: &WriteRecord,
    partitions: u32,
    is_held: impl Fn(&PartitionId) -> bool,
) -> usize {
    let nodes: usize = write
        .nodes
        .iter()
        .map(|it| size_of_val(&it.first_rows[..]) + size_of_val(&it.existing[..]))
        .sum();
    let parts = write.partitions.iter().filter(is_held).count();
    WRITE_BYTES + COPIES * (nodes + partitions as usize / 8) + parts * PART_BYTES
}

impl Replicas {
    /// Has the catalog cut the log whenever it takes too much of a server's memory, for ever.
    pub(super) async fn bound_log(self: Arc<Self>) {
        let all_graphs = &self.budget.log_bytes;
        let mut backlog = Backlog { all_graphs, epochs: VecDeque::new(), bytes: 0 };
        let mut looked = Instant::now();
        loop {
            self.tick(TICK).await;
            let state = self.ports.state();
            if looked.elapsed() >= LOOK_AT_MEMORY_EVERY {
                self.report_memory(&state).await;
                self.report_room_ahead(&state).await;
                looked = Instant::now();
            }
            let partitions = state.schema().map_or(0, |schema| schema.partitions);
            let is_held = |it: &PartitionId| self.slots.read().contains_key(it);
            backlog.follow(&state, |record| {
                let writes = record.writes.iter().map(|it| write_bytes(it, partitions, is_held));
                (EPOCH_BYTES + writes.sum::<usize>()) as u64
            });
            if all_graphs.load(Relaxed) <= LEAST_BYTES {
                continue;
            }
            let least = state.layout.least_memory_bytes().unwrap_or(u64::MAX);
            let share = self.ports.disk.memory().total_bytes.min(least) / SHARE;
            let room = share.min(self.headroom.spare_memory() / 2);
            // The notes go with their records, so cutting the log frees both.
            let noted =
                state.stores.needed_after.map_or(0, |it| state.log.after(it).count() as u64);
            let allowed = (room - (noted * NOTE_BYTES).min(room / 3 * 2)).max(LEAST_BYTES);
            if let Some(through) = backlog.excess(allowed, state.log.thinned()) {
                let before =
                    backlog.first_affordable(share.max(LEAST_BYTES) / 2, state.log.thinned());
                if let Some(before) =
                    before.filter(|&it| it > state.horizon && state.layout.uses(15))
                {
                    let expire = Command::Expire { before };
                    let _ = self.ports.catalog.propose(expire, Instant::now() + CUT_TIMEOUT).await;
                }
                let cut = Command::CutLog { through };
                let _ = self.ports.catalog.propose(cut, Instant::now() + CUT_TIMEOUT).await;
            }
        }
    }

    /// Corrects the roster if this server's limit on memory has changed much since it started.
    async fn report_memory(&self, state: &State) {
        let (by, bytes) = (self.ports.me, self.ports.disk.memory().total_bytes);
        let known = state.layout.servers.get(&by.server).map_or(bytes, |it| it.memory_bytes);
        if bytes.abs_diff(known) > known / 8 {
            let command = Command::SetMemory { by, bytes };
            let _ = self.ports.catalog.propose(command, Instant::now() + CUT_TIMEOUT).await;
        }
    }

    /// Whether the replicas should save their writes at once, and keep no [earlier](super::earlier)
    /// checkpoint for the sake of an absent server, so that the log and the stored parts can go. That is so
    /// if the disk is short of space, or if the logs take more memory than is left for writes.
    pub(super) fn must_shed_log(&self) -> bool {
        let log_bytes = self.budget.log_bytes.load(Relaxed);
        self.headroom.is_disk_short() || log_bytes > self.headroom.spare_memory().max(LEAST_BYTES)
    }
}
