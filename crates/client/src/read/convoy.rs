//! Lets several of a process's batches share their calls.
//!
//! On a graph of hundreds of partitions, a batch makes hundreds of small calls, and those cost more than its
//! nodes do. So batches that begin at nearly the same time form a *convoy*. In each round its *followers* hand
//! their tasks to its *leader*, which runs them all as the sections of one task and [relays](super::relay) the answers.
//!
//! Each batch keeps its own thread, deadline and errors, and confirms its epoch for itself. When anything goes
//! wrong, or the batches' rounds differ, the convoy breaks up, and each batch asks for what it still lacks.

use std::mem::discriminant;
use std::sync::mpsc::{Receiver, channel};

use shoal_protocol::Error;
use shoal_protocol::columns::Table;

use super::depot::{Load, Order, Role, WAIT_DIVISOR};
use super::session::{Run, Session, Stop};
use super::task::{Chunk, Parcel, Section, Sink, Task};

impl Session<'_> {
    /// Gets as much of a task's answer as the read's convoy brings.
    pub(super) fn with_convoy(
        &mut self,
        task: &Task,
        sink: &mut Sink,
        run: Run,
    ) -> Result<(), Stop> {
        // Until the round has gone well, the read is alone.
        match std::mem::take(&mut self.role) {
            Role::Alone => {}
            Role::Leader(followers) => self.lead(followers, task, sink, run)?,
            Role::Follower(leader) => {
                let (answers, parcels) = channel();
                let is_sent = leader.send(Order(self.load(task), answers)).is_ok();
                if is_sent && self.take_parcels(&parcels, sink)? {
                    self.role = Role::Follower(leader);
                }
            }
        }
        Ok(())
    }

    fn lead(
        &mut self,
        followers: Vec<Receiver<Order>>,
        task: &Task,
        sink: &mut Sink,
        run: Run,
    ) -> Result<(), Stop> {
        let (mut all, mut present) = (self.load(task), Vec::new());
        // For each follower, its first section.
        let mut firsts = Vec::new();
        let patience = self.deadline.share(WAIT_DIVISOR);
        for follower in followers {
            let order = patience.receive(&follower)?;
            if let Some(Order(load, answers)) = order.filter(|it| it.0.kind == all.kind) {
                firsts.push(all.sections.len());
                all.append(load);
                self.listeners.push(answers);
                present.push(follower);
            }
        }
        let joint = Task {
            pieces: &all.pieces,
            sections: &all.sections,
            places: None,
            numbers: &all.numbers,
            subgraphs: Table {
                seeds: task.subgraphs.seeds.and(Some(&all.seeds)),
                times: task.subgraphs.times.and(Some(&all.times)),
            },
            ..*task
        };
        let listeners = self.listeners.clone();
        let sink: &mut Sink = &mut |chunk| {
            let Some(at) = firsts.iter().rposition(|&first| first <= chunk.section) else {
                return sink(chunk);
            };
            let start = all.sections[firsts[at]].nodes[chunk.partition.index()].start;
            let nodes = chunk.nodes.start - start..chunk.nodes.end - start;
            let own = Chunk { section: chunk.section - firsts[at], nodes, ..chunk };
            listeners[at].send(Parcel::of(own)).ok();
            Ok(())
        };
        let outcome = self.for_others(joint.pieces, |session| run(session, &joint, sink));
        self.listeners.clear();
        match outcome {
            Ok(()) => self.role = Role::Leader(present),
            Err(stop @ (Stop::SettleFor(_) | Stop::Failed(Error::Interrupted))) => {
                return Err(stop);
            }
            Err(stop) if self.deadline.passed() => return Err(stop),
            // Another batch may be the cause.
            Err(Stop::Failed(_)) => {}
        }
        Ok(())
    }

    fn load(&self, task: &Task) -> Load {
        let mut sections = task.sections.to_vec();
        if sections.is_empty() {
            let (table, schema) = (self.table, self.schema.clone());
            let nodes = task.pieces.iter().map(|piece| 0..piece.len()).collect();
            sections.push(Section::new(table, schema, task.work, nodes));
        }
        Load {
            kind: (discriminant(&task.work), self.epoch, task.per_node(), self.table, task.confirm),
            sections,
            pieces: task.pieces.to_vec(),
            numbers: task.numbers.to_vec(),
            seeds: task.subgraphs.seeds.unwrap_or_default().to_vec(),
            times: task.subgraphs.times.unwrap_or_default().to_vec(),
        }
    }
}

impl Load {
    fn append(&mut self, mut other: Self) {
        fn extend<T>(columns: &mut [Vec<T>], more: Vec<Vec<T>>) {
            columns.iter_mut().zip(more).for_each(|(column, more)| column.extend(more));
        }
        for mut section in other.sections {
            for (nodes, piece) in section.nodes.iter_mut().zip(&self.pieces) {
                *nodes = piece.len() + nodes.start..piece.len() + nodes.end;
            }
            self.sections.push(section);
        }
        extend(&mut self.pieces, other.pieces);
        let first = self.seeds.len().max(self.times.len()) as u32;
        other.numbers.iter_mut().flatten().for_each(|number| *number += first);
        extend(&mut self.numbers, other.numbers);
        self.seeds.extend(other.seeds);
        self.times.extend(other.times);
    }
}
