//! A request's working memory, and its simpler steps. Each step is a round of calls.

use std::ops::Range;

use shoal_protocol::frames::take_array;
use shoal_protocol::limits::MAX_IDS;
use shoal_protocol::reads::Work;
use shoal_protocol::{Error, handles};
use shoal_types::{Handle, NodeId, TableId, Time};

use super::device::DeviceFetcher;
use super::edges::Edges;
use super::erased::Blanks;
use super::fetch::Fetcher;
use super::labels::Labels;
use super::pieces::Pieces;
use super::session::{Session, Stop};
use super::subgraphs::Forest;
use super::task::{Chunk, Section, Task};
use crate::batch::Rows;
use crate::process::lock;

/// This many seeds are looked up even if they are [known](super::known_seeds), since the replies offer the epoch.
const ALWAYS_LOOKED_UP: usize = 8;
const LEAST_TO_CARRY: usize = 512;

/// The ids that a caller gives, in lists that each have a type.
pub type Given<'a> = [(TableId, &'a [i64])];

/// Working memory that is kept from one request to the next.
#[derive(Default)]
pub struct Scratch {
    /// The handles of the ids that the caller gave, and the type and the place of each list among them.
    pub given: Vec<Handle>,
    pub lists: Vec<(TableId, Range<usize>)>,
    /// The ids that must be looked up again once the epoch has been chosen, each with its position in
    /// `given`.
    unlocated: Vec<(u32, NodeId)>,
    pub pieces: Pieces,
    /// In a hop, the subgraph of each node of the pieces, if it has one.
    pub numbers: Vec<Vec<u32>>,
    pub fetcher: Fetcher,
    pub device: DeviceFetcher,
    /// In a request as of a time, the graph's clock at its epoch.
    pub clock: Time,
    /// For each type, its nodes. They are in `forests` if each seed has a subgraph of its own.
    pub labels: Vec<Labels>,
    pub forests: Vec<Forest>,
    /// For each relation, in the order of the [plan](super::plan).
    pub relations: Vec<Edges>,
    /// Some handles that have been located.
    pub handles: Vec<Handle>,
    pub blanks: Blanks,
}

pub struct Steps<'a> {
    pub session: Session<'a>,
    pub scratch: &'a mut Scratch,
}

impl Steps<'_> {
    pub fn rows(&mut self, group: TableId) -> Result<Rows, Stop> {
        self.session.look_at(group)?;
        let Scratch { given, fetcher, .. } = &mut *self.scratch;
        let (_, x) = fetcher.fetch(&mut self.session, given, true)?;
        let stats = std::mem::take(&mut self.session.stats);
        Ok(Rows { x, epoch: self.session.epoch, lag: self.session.lag(), stats })
    }

    pub fn degrees(&mut self, relation: TableId) -> Result<Vec<u64>, Stop> {
        self.session.look_at(relation)?;
        let Scratch { given, pieces, .. } = &mut *self.scratch;
        pieces.deal(
            self.session.cluster.schema.partitions,
            (0..).zip(given.iter().copied()),
            &self.session.deadline,
        )?;
        degrees(&mut self.session, pieces)
    }

    pub fn handles(&mut self) -> Result<Vec<Handle>, Stop> {
        let Scratch { given, lists, fetcher, .. } = &mut *self.scratch;
        // The handles are known, but the partitions that own the nodes have yet to confirm that they
        // exist at this epoch. A fetch without rows does that. It returns only the nodes' ids, which
        // are not needed.
        for (nodes, places) in lists {
            self.session.look_at(*nodes)?;
            fetcher.fetch(&mut self.session, &given[places.clone()], false)?;
        }
        Ok(given.clone())
    }

    /// Finds the handles of the caller's ids.
    pub fn locate(&mut self, work: Work, ids: &Given) -> Result<(), Stop> {
        let (count, mut all) =
            (ids.iter().map(|it| it.1.len()).sum::<usize>(), ids.iter().flat_map(|it| it.1));
        if count > MAX_IDS {
            let problem = format!("{count} ids are over the limit of {MAX_IDS}: split them");
            return Err(Error::InvalidArgument(problem).into());
        }
        if let Some(id) = all.find(|&&id| id < 0) {
            let problem = format!("{id} is not a node's id: ids are never negative");
            return Err(Error::InvalidArgument(problem).into());
        }
        let Session { cluster, process, epoch, .. } = self.session;
        // A handle must last, and must not be of an epoch that a restore could undo unnoticed.
        let looks_ahead = count > ALWAYS_LOOKED_UP
            && cluster.is_wide()
            && !cluster.schema.drops_idle()
            && epoch <= cluster.seen.mark().epoch;
        let erased = cluster.erased();
        let mut known = looks_ahead.then(|| lock(&process.known_seeds));
        // Only a read that needs nearly every partition anyway looks up the others' seeds.
        let carries = count >= LEAST_TO_CARRY || cluster.options.always_teamwork;
        let expected = known.as_mut().filter(|_| carries).and_then(|it| it.expected.take());
        let expected = expected.as_ref().map(|(nodes, ids)| (*nodes, &ids[..]));
        let Scratch { given, lists, unlocated, .. } = &mut *self.scratch;
        given.clear();
        lists.clear();
        unlocated.clear();
        for &(nodes, ids) in ids.iter().chain(&expected) {
            lists.push((nodes, given.len()..given.len() + ids.len()));
            for &id in ids {
                let known = known.as_mut().filter(|_| given.len() >= ALWAYS_LOOKED_UP);
                let handle = known.and_then(|it| it.take(nodes, NodeId(id), erased..=epoch));
                unlocated.extend(handle.is_none().then_some((given.len() as u32, NodeId(id))));
                given.push(handle.unwrap_or_default());
            }
        }
        drop(known);
        let outcome = self.look_up(work);
        let Scratch { given, lists, unlocated, .. } = &mut *self.scratch;
        if let Some((nodes, ids)) = expected.filter(|_| outcome.is_ok()) {
            lock(&process.known_seeds).keep(nodes, ids, &given[count..], epoch);
        }
        given.truncate(count);
        lists.truncate(ids.len());
        unlocated.truncate(unlocated.partition_point(|it| (it.0 as usize) < count));
        outcome?;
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

    /// Gives an error about unknown nodes their type, and keeps only those of the first type that has any.
    pub fn name_unknown(&self, mut error: Error) -> Error {
        let Scratch { given, lists, .. } = &*self.scratch;
        let Error::UnknownNode { ids, too_new: None, .. } = &mut error else { return error };
        let unknown =
            |places: &Range<usize>| given[places.clone()].iter().filter_map(|it| it.unlocated_id());
        let Some(&(nodes, _)) = lists.iter().find(|it| unknown(&it.1).next().is_some()) else {
            return error;
        };
        if self.session.tables.is_typed() {
            *ids = lists
                .iter()
                .filter(|it| it.0 == nodes)
                .flat_map(|it| unknown(&it.1))
                .map(|id| id.0)
                .collect();
            ids.sort_unstable();
            ids.dedup();
        }
        error.of_type(&self.session.tables, nodes)
    }

    /// Deals some of the given nodes into pieces, with a section for each of the caller's lists. `pick` returns those
    /// of a list, each with its position among all.
    pub fn deal_given<I: Iterator<Item = (u32, Handle)>>(
        session: &Session,
        (pieces, lists): (&mut Pieces, &[(TableId, Range<usize>)]),
        work: Work,
        pick: impl Fn(Range<usize>) -> I,
    ) -> Result<Vec<Section>, Error> {
        pieces.clear(session.schema.partitions);
        let section = |(nodes, places): &(_, Range<usize>)| {
            session.section(*nodes, work, pieces.add(pick(places.clone()), &session.deadline)?)
        };
        lists.iter().map(section).collect()
    }

    fn look_up(&mut self, work: Work) -> Result<(), Stop> {
        let Scratch { given, lists, unlocated, pieces, handles: located, .. } = &mut *self.scratch;
        let pick = |places: Range<usize>| {
            let [start, end] = [places.start, places.end]
                .map(|at| unlocated.partition_point(|it| (it.0 as usize) < at));
            unlocated[start..end].iter().map(|&(place, id)| (place, Handle::unlocated(id)))
        };
        let sections = &Self::deal_given(&self.session, (pieces, lists), work, pick)?;
        self.session.round(
            Task { sections, ..Task::new(work, &pieces.nodes) },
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

/// The degree of each node of `pieces`, at its place, in the relation that the session looks at.
pub fn degrees(session: &mut Session, pieces: &Pieces) -> Result<Vec<u64>, Stop> {
    let mut degrees = vec![0; pieces.places.iter().map(Vec::len).sum()];
    let task = Task { confirm: true, ..Task::new(Work::Degrees, &pieces.nodes) };
    session.round(task, &mut |Chunk { partition, nodes, mut body, .. }| {
        let answers = take_array(&mut body, nodes.len())?;
        for (&place, &degree) in pieces.places[partition.index()][nodes].iter().zip(answers) {
            degrees[place as usize] = u64::from_le_bytes(degree);
        }
        Ok(())
    })?;
    Ok(degrees)
}
