//! Splits one read over several threads, while [cores are idle](crate::cores).
//!
//! Over a network, most of a batch's time goes to taking its rows from the kernel and decrypting them. So a *crew*
//! of threads does that, each for some of the partitions, and puts the rows in their places. The read's own thread hears
//! the servers' reports, and afterwards asks for whatever has not come.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Sender, channel};
use std::thread;

use shoal_protocol::Error;
use shoal_types::PartitionId;

use super::session::Session;
use super::task::{Parcel, SharedSink, Sink, Task, counting};
use crate::cores::Team;

/// The threads of each read that must [always have a team](crate::Options::always_teamwork).
const FORCED_THREADS: usize = 4;
const LEAST_BYTES_FOR_A_THREAD: usize = 2 << 20;
const LEAST_STEPS_FOR_A_THREAD: usize = 32 << 10;

impl Session<'_> {
    /// How many threads the read gets for work that is worth so many.
    fn threads(&self, worthwhile: usize) -> usize {
        match self.cluster.options.always_teamwork {
            true => FORCED_THREADS,
            false if worthwhile > 1 => {
                self.process.connections.allow_for(self.process.cores.batches_at_once());
                worthwhile.min(self.process.cores.threads())
            }
            false => 1,
        }
    }

    /// The threads for work on this many nodes or edges.
    pub fn team(&self, steps: usize) -> Team<'_> {
        Team { threads: self.threads(steps / LEAST_STEPS_FOR_A_THREAD), deadline: &self.deadline }
    }

    /// Gets as much of a task's answer as a crew brings, and notes in `done` how many nodes of each piece that is.
    pub(super) fn with_crew(
        &mut self,
        task: &Task,
        done: &mut [usize],
        sink: &SharedSink,
    ) -> Result<(), Error> {
        let nodes: usize = task.pieces.iter().map(Vec::len).sum();
        let bytes = nodes * task.step(&self.schema).node_bytes;
        let threads @ 2.. = self.threads(bytes / LEAST_BYTES_FOR_A_THREAD) else { return Ok(()) };
        let shares = divide(task, self.remote_partitions(), threads);
        if shares.len() < 2 {
            return Ok(());
        }
        let ((sender, parcels), is_over) = (channel(), AtomicBool::new(false));
        let has_answers = &AtomicBool::new(false);
        let sink: &SharedSink = &|chunk| sink(chunk).map(|()| has_answers.store(true, Relaxed));
        let is_stopped = || is_over.load(Relaxed);
        let branch = self.branches(&is_stopped);
        let receive = |partitions: &[PartitionId], sender: Sender<Parcel>| {
            let (mut session, mut placed) = (branch(), vec![0; task.pieces.len()]);
            session.listeners.push(sender.clone());
            let mut starts = Vec::from_iter(task.pieces.iter().map(Vec::len));
            partitions.iter().for_each(|partition| starts[partition.index()] = 0);
            let own = Task { confirm: false, places: None, ..*task };
            let run = |slice: &Task, sink: &mut Sink| session.one_round(slice, false, sink);
            // The read meets any failure again, as it asks for the rest.
            own.slice(&starts, usize::MAX, &mut counting(&mut placed, &mut { sink }), run).ok();
            shoal_memory::publish_rows();
            (session.stats, placed)
        };
        thread::scope(|scope| {
            let start = |partitions: Vec<_>| {
                let (receive, sender) = (&receive, sender.clone());
                let named = thread::Builder::new().name("shoal-crew".into());
                named.spawn_scoped(scope, move || receive(&partitions, sender)).ok()
            };
            let crew = Vec::from_iter(shares.into_iter().filter_map(start));
            drop(sender);
            let outcome = self.take_reports(&parcels, has_answers);
            is_over.store(true, Relaxed);
            for (stats, placed) in crew.into_iter().filter_map(|member| member.join().ok()) {
                self.stats.add(stats);
                done.iter_mut().zip(placed).for_each(|(done, placed)| *done += placed);
            }
            outcome
        })
    }
}

/// Divides the pieces of some partitions into at most `count` shares of about equal size.
fn divide(task: &Task, mut partitions: Vec<PartitionId>, count: usize) -> Vec<Vec<PartitionId>> {
    let size = |partition: &PartitionId| task.pieces[partition.index()].len();
    partitions.retain(|it| size(it) > 0);
    partitions.sort_by_key(size);
    let mut shares = vec![(0, Vec::new()); count.min(partitions.len())];
    for partition in partitions.into_iter().rev() {
        let (nodes, share) = shares.iter_mut().min_by_key(|it| it.0).expect("there is a share");
        *nodes += size(&partition);
        share.push(partition);
    }
    shares.into_iter().map(|it| it.1).collect()
}
