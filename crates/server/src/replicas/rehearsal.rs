//! Has a keeper load the slices of time that are being read, before clients turn to it.
//!
//! Clients read a history that does not fit in memory from one replica of each partition, its *keeper*. While that is
//! away they read from a *stand-in*. If they all went back as soon as the keeper answered, every batch would wait for
//! its disk. So a keeper that nobody reads asks its peers whether they are being read. The stand-in then tells its
//! clients to stay, and gives the keeper some of their latest reads. The keeper *rehearses* those, which loads just what
//! the reads themselves would. Once it needs its disk about as seldom as the stand-in does, it lets the clients go.
//!
//! All this is advice. The keeper answers whoever asks, and a stand-in that stops hearing from it lets the clients go.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use shoal_graph::{Draw, EdgeData, ReadError, Replica, Subgraphs, take_disk_reads};
use shoal_protocol::version::Level;
use shoal_types::Fanout;
use tokio::time::{Instant, timeout};

use super::Replicas;
use super::slot::Slot;
use crate::peers::messages::StandIn;
use crate::reads::PastRead;

const TICK: Duration = Duration::from_millis(250);
/// How long a stand-in keeps the clients after it was last asked to.
const LEASE: Duration = Duration::from_secs(3);
/// A replica is being read if it has answered for old data within this time.
const LATELY: Duration = Duration::from_secs(3);
/// A stand-in keeps reads of at most this many nodes for one rehearsal.
const MOST_NODES: usize = 1 << 18;
/// A view is held for this many nodes, whose draws may have this many neighbors.
const STRETCH_NODES: usize = 2048;
const STRETCH_EDGES: usize = 1 << 17;
/// A rehearsal takes this many threads, which mostly wait for the disk.
const THREADS: usize = 4;
/// A keeper is ready if it reads the disk this many times as often as the stand-in, and for this share of the nodes.
const ABOUT_AS_OFTEN: (f64, f64) = (1.25, 0.005);
/// That must be so in this many rehearsals in a row, since one may have only draws or only rows.
const GOOD_REHEARSALS: u32 = 3;
/// A keeper gives up once it has gained less than a tenth in this time, and in the latter half of all that it has had.
const PATIENCE: Duration = Duration::from_secs(10);

/// The reads of old data that a replica has lately answered.
#[derive(Default)]
pub(super) struct Audience {
    last_read: Option<Instant>,
    /// Until when it tells clients to stay, and until when it keeps their reads.
    holds_until: Option<Instant>,
    keeps_until: Option<Instant>,
    kept: Vec<PastRead>,
}

fn is_ahead(moment: Option<Instant>) -> bool {
    moment.is_some_and(|it| Instant::now() < it)
}

impl Audience {
    /// Notes that it has answered for old data. `copy` gives those reads, cut to a number of nodes.
    pub fn note(&mut self, copy: &dyn Fn(usize) -> Vec<PastRead>) {
        self.last_read = Some(Instant::now());
        if !is_ahead(self.keeps_until) {
            self.kept = Vec::new();
        } else if let room @ 1.. = MOST_NODES.saturating_sub(nodes_of(&self.kept)) {
            self.kept.extend(copy(room));
        }
    }

    fn is_being_read(&self) -> bool {
        is_ahead(self.last_read.map(|it| it + LATELY))
    }

    pub fn holds_clients(&self) -> bool {
        is_ahead(self.holds_until)
    }

    /// Answers a keeper with the reads since it last asked, or `None` if this replica is not being read.
    pub fn answer(&mut self, question: &StandIn) -> Option<Vec<PastRead>> {
        let until = self.is_being_read().then(|| Instant::now() + LEASE);
        self.holds_until = until.filter(|_| question.holds_clients);
        self.keeps_until = until.filter(|_| question.wants_reads);
        let kept = std::mem::take(&mut self.kept);
        until.map(|_| kept)
    }
}

fn nodes_of(reads: &[PastRead]) -> usize {
    reads.iter().map(|it| it.nodes.len()).sum()
}

/// How far a keeper has come with its rehearsals.
struct Progress {
    began: Instant,
    /// Its reads of the disk for each node when it last gained a tenth, and when that was.
    best: (f64, Instant),
    good: u32,
    is_ready: bool,
}

impl Progress {
    fn new(now: Instant) -> Self {
        Self { began: now, best: (f64::INFINITY, now), good: 0, is_ready: false }
    }

    /// Takes the reads of the disk that the keeper and the stand-in have made for each node of a rehearsal.
    fn add(&mut self, own: f64, of_stand_in: f64, now: Instant) {
        let is_good = own <= ABOUT_AS_OFTEN.0 * of_stand_in + ABOUT_AS_OFTEN.1;
        self.good = if is_good { self.good + 1 } else { 0 };
        if !is_good && own < 0.9 * self.best.0 {
            self.best = (own, now);
        }
        let is_stuck = now - self.best.1 > PATIENCE.max(self.best.1 - self.began);
        self.is_ready |= self.good >= GOOD_REHEARSALS || is_stuck;
    }
}

impl Replicas {
    /// Rehearses whenever this server keeps a slot's partition and a peer is read in its place, for ever.
    pub(super) async fn rehearse(&self, slot: &Arc<Slot>) {
        if self.ports.state().schema().is_some_and(|it| it.timed.is_none()) {
            return;
        }
        loop {
            let state = self.ports.state();
            let may_be_cold = match slot.serving() {
                Some(it) => it.has_old_rows_on_disk() && !slot.audience.lock().is_being_read(),
                None => true,
            };
            if may_be_cold && state.layout.has(Level::REHEARSALS) && self.is_keeper(slot.partition)
            {
                self.take_over(slot).await;
            }
            let version = state.layout.version;
            drop(state);
            tokio::select! {
                biased;
                () = self.tick(2 * TICK) => {}
                // The keepers may have changed.
                _ = self.ports.state_where(|it| it.layout.version != version), if slot.has_history_on_disk() => {}
            }
        }
    }

    /// Returns once no peer is being read, or clients have come to this replica after it was ready.
    async fn take_over(&self, slot: &Arc<Slot>) {
        let mut progress = Progress::new(Instant::now());
        while self.is_keeper(slot.partition) {
            let replica = slot.serving();
            let is_done = progress.is_ready && slot.audience.lock().is_being_read();
            let question = StandIn {
                partition: slot.partition,
                holds_clients: !progress.is_ready,
                wants_reads: replica.is_some(),
            };
            let Some(reads) = self.ask_stand_ins(slot, question).await.filter(|_| !is_done) else {
                return;
            };
            let (nodes, was_ready) = (nodes_of(&reads) as f64, progress.is_ready);
            let Some(replica) = replica.filter(|_| nodes > 0.0) else {
                if slot.serving().is_none() {
                    progress = Progress::new(Instant::now());
                }
                self.tick(TICK).await;
                continue;
            };
            let (began, of_stand_in) =
                (Instant::now(), reads.iter().map(|it| it.disk_reads).sum::<u64>());
            let rehearsal = self.repeat_all(slot, replica, reads);
            let question = StandIn { wants_reads: false, ..question };
            let own = tokio::select! {
                biased;
                own = rehearsal => own,
                never = self.keep_holding(slot, question) => never,
            };
            progress.add(own as f64 / nodes, of_stand_in as f64 / nodes, Instant::now());
            tracing::debug!(partition = %slot.partition, nodes, own, of_stand_in, "rehearsed");
            if progress.is_ready && !was_ready {
                let took = progress.began.elapsed();
                tracing::info!(partition = %slot.partition, ?took, "loaded the slices that are being read");
            } else {
                tokio::time::sleep_until(began + TICK).await;
            }
        }
    }

    /// Renews the lease during a rehearsal that outlasts it.
    async fn keep_holding(&self, slot: &Slot, question: StandIn) -> u64 {
        loop {
            tokio::time::sleep(LEASE / 3).await;
            self.ask_stand_ins(slot, question).await;
        }
    }

    /// The reads that the peers have kept, or `None` if none of them is being read.
    async fn ask_stand_ins(&self, slot: &Slot, question: StandIn) -> Option<Vec<PastRead>> {
        let state = self.ports.state();
        let is_up =
            |it: &_| state.layout.servers.get(it).is_some_and(|it| it.silent_since.is_none());
        let peers = Vec::from_iter(self.peers_of(&state, slot.partition).into_iter().filter(is_up));
        drop(state);
        let ask = |peer| timeout(LEASE / 3, self.ask(slot.graph, peer, question));
        let answers = join_all(peers.into_iter().map(ask)).await.into_iter();
        answers.filter_map(|it| it.ok()?.ok()?).reduce(|mut all, more| {
            all.extend(more);
            all
        })
    }

    /// Makes the reads, and returns how many reads of the disk that took.
    async fn repeat_all(
        &self,
        slot: &Arc<Slot>,
        replica: Arc<Replica>,
        reads: Vec<PastRead>,
    ) -> u64 {
        for PastRead { table, outlook, window, nodes, .. } in &reads {
            outlook.iter().for_each(|it| replica.expect(*table, it, *window, nodes.len()));
        }
        let reads = Arc::new(reads);
        let share = |thread| {
            let (slot, replica, reads) = (slot.clone(), replica.clone(), reads.clone());
            self.ports.disk.behind_reads(u64::from(u32::MAX), move || {
                let starts =
                    |read| (0..nodes_of(std::slice::from_ref(read))).step_by(STRETCH_NODES);
                let stretches =
                    reads.iter().flat_map(|read| starts(read).map(move |at| (read, at)));
                take_disk_reads();
                for (read, first) in stretches.skip(thread).step_by(THREADS) {
                    // Any other error only leaves some nodes out.
                    if let Err(ReadError::Damaged(damage)) = repeat(&replica, read, first) {
                        slot.condemn(&replica, &damage);
                        break;
                    }
                }
                take_disk_reads()
            })
        };
        join_all((0..THREADS).map(share)).await.into_iter().sum()
    }
}

/// Reads a stretch of the nodes at the newest epoch, and throws the answer away. Blocks.
fn repeat(replica: &Replica, read: &PastRead, first: usize) -> Result<(), ReadError> {
    let stretch = first..read.nodes.len().min(first + STRETCH_NODES);
    let view = replica.view(replica.applied()).ok().and_then(|it| it.of(read.table).ok()?);
    let (Some(view), Some(times)) = (view, read.times.get(stretch.clone())) else { return Ok(()) };
    let (nodes, schema) = (&read.nodes[stretch], replica.present_schema());
    match read.fanout {
        Some(Fanout(fanout)) if schema.relation_of(read.table).is_some() => {
            let seeds = Vec::from_iter((first as u64..).take(nodes.len()));
            let subgraphs =
                Subgraphs { seeds: &seeds, until: times, window: read.window, last: read.is_last };
            let fanout = Fanout(fanout.min((STRETCH_EDGES / STRETCH_NODES) as u32));
            let draw = Draw { seed: 0, fanout, limit: STRETCH_EDGES, subgraphs: Some(subgraphs) };
            view.draw_with(
                nodes,
                draw,
                &mut Vec::new(),
                &mut Vec::new(),
                Some(&mut EdgeData::default()),
            )
        }
        None if schema.group_of(read.table).is_some() => {
            view.rows_as_of(nodes, times).for_each(nodes.len(), |_, _| ())
        }
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use shoal_types::PartitionId;

    use super::*;

    /// After how many rehearsals, one a second, a keeper with these reads of the disk is ready.
    fn rehearsals(own: impl Fn(u32) -> f64, of_stand_in: f64) -> u32 {
        let began = Instant::now();
        let mut progress = Progress::new(began);
        let is_ready = |&second: &u32| {
            progress.add(own(second), of_stand_in, began + Duration::from_secs(second.into()));
            progress.is_ready
        };
        (1..).find(is_ready).unwrap()
    }

    #[test]
    fn a_keeper_is_ready_once_it_does_as_well_as_the_stand_in_or_stops_gaining() {
        let halving = |second| 0.5_f64.powi(second as i32);
        assert_eq!(rehearsals(halving, 0.0), 10);
        assert_eq!(rehearsals(halving, 0.3), 4);
        assert_eq!(rehearsals(|_| 0.5, 0.0), 12);
        assert_eq!(rehearsals(|second| 0.992 / f64::from(second), 0.0), 201);
    }

    #[tokio::test(start_paused = true)]
    async fn a_stand_in_holds_clients_only_while_it_is_read_and_the_keeper_asks() {
        let read = |room: usize| {
            vec![PastRead {
                nodes: vec![Default::default(); room.min(100_000)],
                ..Default::default()
            }]
        };
        let question =
            StandIn { partition: PartitionId(0), holds_clients: true, wants_reads: true };
        let mut audience = Audience::default();
        assert!(audience.answer(&question).is_none() && !audience.holds_clients());
        audience.note(&read);
        assert!(audience.answer(&question).is_some_and(|it| it.is_empty()));
        (0..5).for_each(|_| audience.note(&read));
        assert_eq!(nodes_of(&audience.answer(&question).unwrap()), MOST_NODES);
        assert!(audience.holds_clients());
        audience.answer(&StandIn { holds_clients: false, ..question });
        assert!(!audience.holds_clients());
        audience.answer(&question);
        tokio::time::sleep(LEASE).await;
        audience.note(&read);
        assert!(!audience.holds_clients() && audience.kept.is_empty());
    }
}
