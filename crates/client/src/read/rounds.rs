//! Gets a task done: first by other threads as far as that pays, and then by the read's own rounds.

use shoal_protocol::reads::Work;
use shoal_types::{Handle, PartitionId};

use super::session::{Run, Session, Stop};
use super::task::{SharedSink, Sink, Task, counting};

const ONE_ROUND: Run = |session, task, sink| session.one_round(task, false, sink);

impl Session<'_> {
    /// Has the servers do a task, and passes their answers to `sink`. That takes one round, unless they
    /// lack the memory for so many nodes at a time.
    pub fn round(&mut self, task: Task, sink: &mut Sink) -> Result<(), Stop> {
        self.in_slices(task, sink, ONE_ROUND)
    }

    /// As [`Session::round`], with a crew if that pays.
    pub fn shared_round(&mut self, task: Task, sink: &SharedSink) -> Result<(), Stop> {
        self.complete(task, (&mut { sink }, Some(sink)), ONE_ROUND)
    }

    /// As [`Session::round`], with `run` for each round.
    pub fn in_slices(&mut self, task: Task, sink: &mut Sink, run: Run) -> Result<(), Stop> {
        self.complete(task, (sink, None), run)
    }

    fn complete(
        &mut self,
        task: Task,
        (sink, shared): (&mut Sink, Option<&SharedSink>),
        run: Run,
    ) -> Result<(), Stop> {
        self.taken_bytes = 0;
        self.touch(task.pieces);
        let is_first = !std::mem::replace(&mut self.has_begun, true);
        // Only a round that every batch of a shape makes can be shared.
        let is_usual = match task.work {
            Work::Draw { .. } | Work::Rows | Work::Ids | Work::Created | Work::RowStarts => true,
            _ => is_first,
        };
        let mut done = vec![0; task.pieces.len()];
        if is_usual && self.role.has_company() {
            self.with_convoy(&task, &mut counting(&mut done, sink), run)?;
        } else if let Some(sink) = shared {
            self.with_crew(&task, &mut done, sink)?;
        }
        task.in_slices(done, sink, |slice, sink| run(self, slice, sink))
    }

    /// Runs a round that has work for one partition alone.
    pub fn ask_one(
        &mut self,
        partition: PartitionId,
        nodes: &[Handle],
        work: Work,
        sink: &mut Sink,
    ) -> Result<(), Stop> {
        let mut pieces = vec![Vec::new(); self.cluster.schema.partitions as usize];
        pieces[partition.index()] = nodes.to_vec();
        self.round(Task { confirm: true, ..Task::new(work, &pieces) }, sink)
    }
}
