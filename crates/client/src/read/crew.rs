//! Receives one read's rows on several threads, while cores are idle.
//!
//! Over a network, most of a batch's time goes to taking its rows from the kernel and decrypting them. So a *crew*
//! of threads does that, each for some of the partitions, and [relays](super::relay) the rows to the read's own
//! thread. That shortens the wait, and costs a little CPU.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Sender, channel};
use std::thread;

use shoal_types::PartitionId;

use super::session::{Session, Stop};
use super::task::{Parcel, Sink, Task};

/// With more, the read's own thread could not keep up.
const MOST_THREADS: usize = 4;
const LEAST_BYTES_FOR_A_THREAD: usize = 2 << 20;

impl Session<'_> {
    /// Gets as many of a task's rows as a crew brings.
    pub(super) fn with_crew(&mut self, task: &Task, sink: &mut Sink) -> Result<(), Stop> {
        let mut remote = self.remote_partitions();
        remote.retain(|partition| !task.pieces[partition.index()].is_empty());
        let nodes: usize = remote.iter().map(|it| task.pieces[it.index()].len()).sum();
        let worthwhile = nodes * task.step(&self.schema).node_bytes / LEAST_BYTES_FOR_A_THREAD;
        let threads = match self.cluster.options.always_teamwork {
            true => MOST_THREADS,
            false if worthwhile > 1 && self.process.admission.is_lone() => {
                worthwhile.min(idle_cores())
            }
            false => 0,
        };
        let threads @ 2.. = threads.min(MOST_THREADS).min(remote.len()) else { return Ok(()) };
        let ((sender, parcels), is_over) = (channel(), AtomicBool::new(false));
        let is_stopped = || is_over.load(Relaxed);
        let branch = self.branches(&is_stopped);
        let receive = |partitions: &[PartitionId], sender: Sender<Parcel>| {
            let mut session = branch();
            session.listeners.push(sender.clone());
            let mut starts = Vec::from_iter(task.pieces.iter().map(Vec::len));
            partitions.iter().for_each(|partition| starts[partition.index()] = 0);
            let sink: &mut Sink = &mut |chunk| {
                sender.send(Parcel::of(chunk)).ok();
                Ok(())
            };
            let run = |slice: &Task, sink: &mut Sink| session.one_round(slice, false, sink);
            // The read meets any failure again, as it asks for the rest.
            Task { confirm: false, places: None, ..*task }
                .slice(&starts, usize::MAX, sink, run)
                .ok();
            session.stats
        };
        thread::scope(|scope| {
            let start = |partitions| {
                let (receive, sender) = (&receive, sender.clone());
                let named = thread::Builder::new().name("shoal-crew".into());
                named.spawn_scoped(scope, move || receive(partitions, sender)).ok()
            };
            let crew =
                Vec::from_iter(remote.chunks(remote.len().div_ceil(threads)).filter_map(start));
            drop(sender);
            let outcome = self.take_parcels(&parcels, sink);
            is_over.store(true, Relaxed);
            for stats in crew.into_iter().filter_map(|member| member.join().ok()) {
                self.stats.add(stats);
            }
            Ok(outcome.map(drop)?)
        })
    }
}

/// How many of the cores that this process may use have nothing to run at this moment.
fn idle_cores() -> usize {
    let running = || -> Option<usize> {
        let load = std::fs::read_to_string("/proc/loadavg").ok()?;
        load.split([' ', '/']).nth(3)?.parse().ok()
    };
    let cores = thread::available_parallelism().map_or(1, usize::from);
    running().map_or(0, |running| cores.saturating_sub(running))
}
