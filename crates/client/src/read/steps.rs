//! A request's working memory, and its simpler steps. Each step is a round of calls.

use shoal_protocol::frames::take_array;
use shoal_protocol::limits::MAX_IDS;
use shoal_protocol::reads::Work;
use shoal_protocol::{Error, handles};
use shoal_types::{Handle, NodeId, Time};

use super::draws::Draws;
use super::edge_values::EdgeCollector;
use super::edges::Edges;
use super::fetch::Fetcher;
use super::labels::Labels;
use super::pieces::Pieces;
use super::session::{Session, Stop};
use super::subgraphs::Forest;
use super::task::{Chunk, Task};
use crate::batch::Rows;

/// Working memory that is kept from one request to the next.
#[derive(Default)]
pub struct Scratch {
    /// The handles of the ids that the caller gave.
    pub given: Vec<Handle>,
    /// The ids that must be looked up again once the epoch has been chosen, each with its position in
    /// `given`.
    unlocated: Vec<(u32, NodeId)>,
    pub pieces: Pieces,
    pub fetcher: Fetcher,
    pub draws: Draws,
    /// If each seed node has a subgraph of its own: for each node in a hop's pieces, the random seed of
    /// its subgraph, and the time as of which that subgraph is read.
    pub seeds: Vec<Vec<u64>>,
    pub times: Vec<Vec<Time>>,
    pub labels: Labels,
    pub forest: Forest,
    /// The handles that are being worked on: some of a hop's neighbors, or some that have been located.
    pub handles: Vec<Handle>,
    pub edges: Edges,
    pub edge_values: EdgeCollector,
}

pub struct Steps<'a> {
    pub session: Session<'a>,
    pub scratch: &'a mut Scratch,
}

impl Steps<'_> {
    pub fn rows(&mut self) -> Result<Rows, Stop> {
        let Scratch { given, fetcher, .. } = &mut *self.scratch;
        let (_, x) = fetcher.fetch(&mut self.session, given, true)?;
        let stats = std::mem::take(&mut self.session.stats);
        Ok(Rows { x, epoch: self.session.epoch, lag: self.session.lag(), stats })
    }

    pub fn degrees(&mut self) -> Result<Vec<u64>, Stop> {
        let Scratch { given, pieces, .. } = &mut *self.scratch;
        pieces.deal(
            self.session.cluster.schema.partitions,
            (0..).zip(given.iter().copied()),
            &self.session.deadline,
        )?;
        let mut degrees = vec![0; given.len()];
        let task = Task { confirm: true, ..Task::new(Work::Degrees, &pieces.nodes) };
        self.session.round(task, &mut |Chunk { partition, nodes, mut body, .. }| {
            let answers = take_array(&mut body, nodes.len())?;
            for (&place, &degree) in pieces.places[partition.index()][nodes].iter().zip(answers) {
                degrees[place as usize] = u64::from_le_bytes(degree);
            }
            Ok(())
        })?;
        Ok(degrees)
    }

    pub fn handles(&mut self) -> Result<Vec<Handle>, Stop> {
        let Scratch { given, fetcher, .. } = &mut *self.scratch;
        // The handles are known, but the partitions that own the nodes have yet to confirm that they
        // exist at this epoch. A fetch without rows does that. It returns only the nodes' ids, which
        // are not needed.
        fetcher.fetch(&mut self.session, given, false)?;
        Ok(given.clone())
    }

    /// Finds the handles of the caller's ids.
    pub fn locate(&mut self, work: Work, ids: &[i64]) -> Result<(), Stop> {
        if ids.len() > MAX_IDS {
            let problem = format!("{} ids are over the limit of {MAX_IDS}: split them", ids.len());
            return Err(Error::InvalidArgument(problem).into());
        }
        if let Some(id) = ids.iter().find(|&&id| id < 0) {
            let problem = format!("{id} is not a node's id: ids are never negative");
            return Err(Error::InvalidArgument(problem).into());
        }
        let Scratch { given, unlocated, .. } = &mut *self.scratch;
        given.resize(ids.len(), Handle::default());
        unlocated.clear();
        unlocated.extend((0..).zip(ids.iter().map(|&id| NodeId(id))));
        self.look_up(work)?;
        let Scratch { given, unlocated, .. } = &mut *self.scratch;
        let may_come = work == Work::Locate { or_newer: true };
        unlocated.retain(|&(place, _)| may_come && given[place as usize].unlocated_id().is_some());
        Ok(())
    }

    /// Looks up again, at the epoch that has now been chosen, the ids whose existence depends on the
    /// epoch. Those are nodes that were written recently, and all nodes in a graph that drops idle
    /// ones. An id that is still not found keeps a placeholder handle, and makes the next step fail.
    pub fn locate_at_epoch(&mut self) -> Result<(), Stop> {
        if self.scratch.unlocated.is_empty() {
            return Ok(());
        }
        self.look_up(Work::Locate { or_newer: false })
    }

    fn look_up(&mut self, work: Work) -> Result<(), Stop> {
        let Scratch { given, unlocated, pieces, handles: located, .. } = &mut *self.scratch;
        let nodes = unlocated.iter().map(|&(place, id)| (place, Handle::unlocated(id)));
        pieces.deal(self.session.cluster.schema.partitions, nodes, &self.session.deadline)?;
        self.session.round(
            Task::new(work, &pieces.nodes),
            &mut |Chunk { partition, nodes, mut body, .. }| {
                located.clear();
                handles::take(&mut body, nodes.len(), located)?;
                for (&place, &node) in pieces.places[partition.index()][nodes].iter().zip(&*located)
                {
                    given[place as usize] = node;
                }
                Ok(())
            },
        )
    }
}
