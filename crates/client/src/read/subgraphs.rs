//! Numbers the nodes of one type, in a batch in which each seed has a subgraph of its own.
//!
//! A node of the graph may be in many of the subgraphs, and is a node of the batch once for each.
//! Neighbors are sampled in the order of the nodes' labels, so the nodes that one subgraph gains come
//! in a few long *runs*. In each hop, a subgraph first gives its nodes *local* numbers, with a table that fits in
//! the core's cache. Only when all have done so is it known where each run begins, and the numbers become labels.

use std::iter::successors;
use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use prefetch_index::prefetch_index;
use shoal_memory::{fetch_all, fetch_following};
use shoal_protocol::Error;
use shoal_protocol::limits::MAX_BATCH_NODES;
use shoal_types::Handle;
use zerocopy::{FromBytes, IntoBytes};

use super::draws::{Draws, STRETCH, edges_of};
use super::edges::Growth;
use super::numbers::Numbers;
use crate::cores::Team;
use crate::options::Deadline;

/// While new nodes are put in order, those of the shoot this many ahead are prefetched.
const SHOOTS_AHEAD: usize = 3;

/// The subgraphs of a batch so far.
#[derive(Default)]
pub struct Forest {
    /// By label, each node and the subgraph that it is in.
    nodes: Vec<Handle>,
    subgraph_of: Vec<u32>,
    runs: Runs,
    /// Working memory. The shoots are in the order in which they are labelled.
    shoots: Vec<Shoot>,
    by_subgraph: BySubgraph,
    desks: Vec<Desk>,
}

#[derive(Default)]
struct Runs {
    /// In order of label.
    all: Vec<Run>,
    /// For each subgraph, the index of its latest run.
    latest: Vec<Option<u32>>,
}

/// Some nodes of one subgraph, with consecutive labels and consecutive local numbers.
struct Run {
    labels: Range<u32>,
    first_number: u32,
    subgraph: u32,
    /// The index of the subgraph's run before it.
    earlier: Option<u32>,
}

/// What one run has drawn along one relation.
struct Shoot {
    subgraph: u32,
    /// Which of the hop's relations that is, the labels of the run, and where its edges are among the relation's in this hop.
    relation: u32,
    lists: Range<u32>,
    edges: Range<u32>,
    /// The first number that it gives to a node which is new to the subgraph, and the one after its last.
    found: [AtomicU32; 2],
}

/// The indices of a hop's shoots, subgraph after subgraph.
#[derive(Default)]
struct BySubgraph {
    shoots: Vec<u32>,
    /// Where each subgraph's begin, and then where the last end.
    starts: Vec<u32>,
}

/// The working memory of one thread.
struct Desk {
    numbers: Numbers,
    stretch: Box<[Handle; STRETCH]>,
    label_of: Vec<u32>,
}

/// What the threads share of a hop. Each writes only what belongs to its own subgraphs.
struct Hop<'a> {
    /// For each relation, what it has drawn and the room for the labels.
    relations: &'a [(&'a Draws, &'a [AtomicU32])],
    shoots: &'a [Shoot],
    by_subgraph: &'a BySubgraph,
    runs: &'a Runs,
}

impl Forest {
    /// The batch's nodes, by label.
    pub fn nodes(&self) -> &[Handle] {
        &self.nodes
    }

    /// By label, the number of the seed in whose subgraph each node is.
    pub fn subgraph_of(&self) -> &[u32] {
        &self.subgraph_of
    }

    /// Starts a batch of this many `subgraphs`, that has only its seeds. Those of this type come with their subgraphs.
    pub fn begin(&mut self, subgraphs: usize, seeds: impl Iterator<Item = (usize, Handle)>) {
        self.nodes.clear();
        self.subgraph_of.clear();
        self.runs.all.clear();
        self.runs.latest.clear();
        self.runs.latest.resize(subgraphs, None);
        for (subgraph, seed) in seeds {
            self.nodes.push(seed);
            self.subgraph_of.push(subgraph as u32);
            self.runs.add(subgraph as u32, 1);
        }
    }

    /// Labels what a hop has drawn along all the `relations` whose neighbors are of the type `source`. `all` has the
    /// nodes of each type.
    pub fn grow(
        (all, source): (&mut [Self], usize),
        relations: &mut [Growth],
        team: Team,
    ) -> Result<(), Error> {
        let mut shoots = std::mem::take(&mut all[source].shoots);
        list_shoots(all, relations, &mut shoots, team.deadline)?;
        all[source].shoots = shoots;
        let Self { nodes, subgraph_of, runs, shoots, by_subgraph, desks } = &mut all[source];
        if shoots.is_empty() {
            return Ok(());
        }
        by_subgraph.sort(shoots, runs.latest.len());
        desks.resize_with(desks.len().max(team.threads), Desk::default);
        let relations = Vec::from_iter(relations.iter_mut().map(|it| {
            let labels = <[AtomicU32]>::mut_from_bytes(it.labels.as_mut_bytes());
            (it.draws, &*labels.expect("they are alike"))
        }));

        let shares = Vec::from_iter(by_subgraph.shares(team.threads));
        let hop = Hop { relations: &relations, shoots, by_subgraph, runs };
        team.map(shares.iter().zip(&mut *desks), |(own, desk), deadline| {
            hop.number(own.clone(), nodes, desk, deadline)
        })?;

        let found = |shoot: &Shoot| {
            let desk = shares.partition_point(|it| it.end <= shoot.subgraph as usize);
            desks[desk].numbers.nodes(shoot.found[0].load(Relaxed)..shoot.found[1].load(Relaxed))
        };
        for (at, shoot) in shoots.iter().enumerate() {
            team.deadline.check_at(at + 1)?;
            shoots.get(at + SHOOTS_AHEAD).inspect(|later| fetch_all(found(later)));
            let found = found(shoot);
            if nodes.len() + found.len() > MAX_BATCH_NODES {
                return Err(Error::too_large());
            }
            nodes.extend_from_slice(found);
            subgraph_of.resize(nodes.len(), shoot.subgraph);
            runs.add(shoot.subgraph, found.len() as u32);
        }

        let hop = Hop { relations: &relations, shoots, by_subgraph, runs };
        team.map(shares.into_iter().zip(desks), |(own, desk), deadline| {
            hop.label(own, &mut desk.label_of, deadline)
        })
        .map(drop)
    }
}

/// Divides each relation's edges among the runs that drew them.
fn list_shoots(
    all: &[Forest],
    relations: &[Growth],
    shoots: &mut Vec<Shoot>,
    deadline: &Deadline,
) -> Result<(), Error> {
    shoots.clear();
    for (relation, Growth { target, frontier, draws, .. }) in (0..).zip(relations) {
        let (runs, mut end) = (&all[*target].runs.all, 0);
        let run_at = |label| runs.partition_point(|run| (run.labels.start as usize) < label);
        for (step, run) in (1..).zip(&runs[run_at(frontier.start)..run_at(frontier.end)]) {
            deadline.check_at(step)?;
            let (start, lists) = (end, &draws.lists[indices(&run.labels)]);
            fetch_following(lists);
            end += edges_of(lists) as u32;
            shoots.extend((end > start).then(|| Shoot {
                subgraph: run.subgraph,
                relation,
                lists: run.labels.clone(),
                edges: start..end,
                found: Default::default(),
            }));
        }
    }
    Ok(())
}

impl Hop<'_> {
    /// Gives each neighbor of some `subgraphs` its local number, which is the next one if its subgraph does not have it yet.
    /// `earlier` has the nodes of the hops before.
    fn number(
        &self,
        subgraphs: Range<usize>,
        earlier: &[Handle],
        Desk { numbers, stretch, .. }: &mut Desk,
        deadline: &Deadline,
    ) -> Result<(), Error> {
        let mut pace = Pace { deadline, steps: 0 };
        numbers.clear();
        for subgraph in subgraphs.filter(|&it| !self.by_subgraph.of(it).is_empty()) {
            let edges = self.shoots_of(subgraph).map(|it| it.edges.len()).sum();
            let first = numbers.begin(self.runs.size(subgraph), edges, deadline)?;
            for run in self.runs.of(subgraph) {
                let (nodes, first) = (&earlier[indices(&run.labels)], first + run.first_number);
                fetch_following(nodes);
                for (first, nodes) in (first..).step_by(STRETCH).zip(nodes.chunks(STRETCH)) {
                    numbers.put(first, nodes);
                    pace.step(nodes.len())?;
                }
            }
            for shoot in self.shoots_of(subgraph) {
                let (draws, labels) = self.relations[shoot.relation as usize];
                let mut labels = &labels[indices(&shoot.edges)];
                fetch_following(&draws.lists[indices(&shoot.lists)]);
                fetch_following(labels);
                shoot.found[0].store(numbers.next(), Relaxed);
                draws.in_stretches(indices(&shoot.lists), stretch, |neighbors| {
                    let labels = labels.split_off(..neighbors.len()).expect("each has a label");
                    numbers.number(neighbors, labels);
                    pace.step(neighbors.len())
                })?;
                shoot.found[1].store(numbers.next(), Relaxed);
            }
        }
        numbers.shrink();
        Ok(())
    }

    /// Replaces the local numbers with labels.
    fn label(
        &self,
        subgraphs: Range<usize>,
        label_of: &mut Vec<u32>,
        deadline: &Deadline,
    ) -> Result<(), Error> {
        let mut pace = Pace { deadline, steps: 0 };
        for subgraph in subgraphs {
            let Some(last) = self.shoots_of(subgraph).next_back() else { continue };
            let size = self.runs.size(subgraph);
            let first = last.found[1].load(Relaxed) - size;
            label_of.resize(label_of.len().max(size as usize), 0);
            for run in self.runs.of(subgraph) {
                let own = &mut label_of[run.first_number as usize..][..run.labels.len()];
                own.iter_mut().zip(run.labels.clone()).for_each(|(it, label)| *it = label);
            }
            let label_of = &label_of[..];
            for shoot in self.shoots_of(subgraph) {
                let labels = &self.relations[shoot.relation as usize].1[indices(&shoot.edges)];
                fetch_following(labels);
                for label in labels {
                    label.store(label_of[(label.load(Relaxed) - first) as usize], Relaxed);
                }
                pace.step(labels.len())?;
            }
        }
        Ok(())
    }

    fn shoots_of(&self, subgraph: usize) -> impl DoubleEndedIterator<Item = &Shoot> {
        self.by_subgraph.of(subgraph).iter().map(|&at| in_turn(self.shoots, at))
    }
}

impl Runs {
    /// A subgraph's runs, the latest first.
    fn of(&self, subgraph: usize) -> impl Iterator<Item = &Run> {
        let run = |at: Option<u32>| at.map(|at| in_turn(&self.all, at));
        successors(run(self.latest[subgraph]), move |it| run(it.earlier))
    }

    /// How many nodes a subgraph has.
    fn size(&self, subgraph: usize) -> u32 {
        self.of(subgraph).next().map_or(0, |run| run.first_number + run.labels.len() as u32)
    }

    /// Gives a subgraph the next so many labels.
    fn add(&mut self, subgraph: u32, count: u32) {
        if count > 0 {
            let start = self.all.last().map_or(0, |run| run.labels.end);
            let first_number = self.size(subgraph as usize);
            let earlier = self.latest[subgraph as usize].replace(self.all.len() as u32);
            self.all.push(Run { labels: start..start + count, first_number, subgraph, earlier });
        }
    }
}

impl BySubgraph {
    /// Each of this many `subgraphs` gets its shoots in the order given.
    fn sort(&mut self, all: &[Shoot], subgraphs: usize) {
        let Self { shoots, starts } = self;
        starts.clear();
        starts.resize(subgraphs + 1, 0);
        all.iter().for_each(|it| starts[it.subgraph as usize] += 1);
        (1..=subgraphs).for_each(|at| starts[at] += starts[at - 1]);
        shoots.resize(all.len(), 0);
        for (at, shoot) in all.iter().enumerate().rev() {
            starts[shoot.subgraph as usize] -= 1;
            shoots[starts[shoot.subgraph as usize] as usize] = at as u32;
        }
    }

    fn of(&self, subgraph: usize) -> &[u32] {
        &self.shoots[self.starts[subgraph] as usize..self.starts[subgraph + 1] as usize]
    }

    /// Divides the subgraphs into at most `count` shares, with about as many shoots each.
    fn shares(&self, count: usize) -> impl Iterator<Item = Range<usize>> {
        let first = move |share| {
            self.starts.partition_point(|&it| it as usize * count < share * self.shoots.len())
        };
        (0..count).map(move |share| first(share)..first(share + 1)).filter(|it| !it.is_empty())
    }
}

impl Default for Desk {
    fn default() -> Self {
        let stretch = Box::new([Handle::default(); STRETCH]);
        Self { numbers: Numbers::default(), stretch, label_of: Vec::new() }
    }
}

/// Looks at a deadline once in many steps.
struct Pace<'a> {
    deadline: &'a Deadline<'a>,
    steps: usize,
}

impl Pace<'_> {
    #[inline]
    fn step(&mut self, steps: usize) -> Result<(), Error> {
        self.steps += steps;
        if self.steps < 4 * Deadline::STEPS {
            return Ok(());
        }
        self.steps = 0;
        self.deadline.check()
    }
}

/// A run or a shoot of one subgraph. Those of the next subgraphs follow it, and are fetched.
#[inline]
fn in_turn<T>(all: &[T], at: u32) -> &T {
    prefetch_index(all, at as usize + 4);
    &all[at as usize]
}

fn indices(range: &Range<u32>) -> Range<usize> {
    range.start as usize..range.end as usize
}
