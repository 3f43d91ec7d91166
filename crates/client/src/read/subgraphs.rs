//! Numbers the nodes of one type, in a batch in which each seed has a subgraph of its own.
//!
//! A node of the graph may be in many of the subgraphs, and is a node of the batch once for each.
//! Neighbors are sampled in the order of the nodes' labels, so the nodes that one subgraph gains come
//! in a few long *runs*. In each hop, a subgraph first gives its nodes *local* numbers, with a table that fits in
//! the core's cache. Only when all have done so is it known where each run begins, and the numbers become labels.

use std::iter::successors;
use std::ops::Range;

use shoal_memory::fetch_all;
use shoal_protocol::Error;
use shoal_types::Handle;

use super::edges::Growth;
use super::numbers::Numbers;
use crate::cores::Team;
use crate::options::Deadline;

const STEPS: usize = Deadline::STEPS;

/// The subgraphs of a batch so far.
#[derive(Default)]
pub struct Forest {
    /// By label, each node and the subgraph that it is in.
    nodes: Vec<Handle>,
    subgraph_of: Vec<u32>,
    /// In order of label.
    runs: Vec<Run>,
    /// For each subgraph, the index of its latest run.
    latest: Vec<Option<u32>>,
}

/// Some nodes of one subgraph, with consecutive labels and consecutive local numbers.
struct Run {
    labels: Range<usize>,
    first_number: u32,
    subgraph: u32,
    /// The index of the subgraph's run before it.
    earlier: Option<u32>,
}

/// What one run has drawn along one relation.
struct Shoot<'a> {
    subgraph: u32,
    /// Its place among the hop's shoots, in the order in which they are labelled.
    rank: u32,
    /// Once they are numbered, these are only the neighbors that are new to the subgraph.
    neighbors: &'a mut [Handle],
    labels: &'a mut [u32],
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
        self.runs.clear();
        self.latest.clear();
        self.latest.resize(subgraphs, None);
        seeds.for_each(|(subgraph, seed)| self.add_run(subgraph as u32, &[seed]));
    }

    /// Labels what a hop has drawn along all the `relations` whose neighbors are of the type `source`. `all` has the
    /// nodes of each type.
    pub fn grow(
        (all, source): (&mut [Self], usize),
        relations: &mut [Growth],
        team: Team,
    ) -> Result<(), Error> {
        let shoots = team.map(relations, |growth, deadline| shoots(all, growth, deadline))?;
        let mut shoots = Vec::from_iter(shoots.into_iter().flatten());
        shoots.iter_mut().zip(0..).for_each(|(shoot, rank)| shoot.rank = rank);
        shoots.sort_by_key(|it| it.subgraph);
        let forest = &mut all[source];
        team.map(shares(&mut shoots, team.threads), |own, deadline| forest.number(own, deadline))?;
        let mut in_order = vec![0; shoots.len()];
        shoots.iter().enumerate().for_each(|(at, it)| in_order[it.rank as usize] = at);
        for (step, &at) in in_order.iter().enumerate() {
            team.deadline.check_at(step)?;
            in_order.get(step + 2).inspect(|&&later| fetch_all(shoots[later].neighbors));
            forest.add_run(shoots[at].subgraph, shoots[at].neighbors);
        }
        team.map(shares(&mut shoots, team.threads), |own, deadline| forest.label(own, deadline))
            .map(drop)
    }

    /// Gives each neighbor its local number, which is the next one if its subgraph does not have it yet.
    fn number(&self, shoots: &mut [Shoot], deadline: &Deadline) -> Result<(), Error> {
        let mut room = Vec::new();
        for_each_subgraph(shoots, deadline, |own, next| {
            let (subgraph, mut count) = (own[0].subgraph, self.size(own[0].subgraph));
            let most = count as usize + own.iter().map(|it| it.neighbors.len()).sum::<usize>();
            let mut table = Numbers::new(&mut room, most, deadline)?;
            for run in self.runs_of(subgraph) {
                for (number, &node) in (run.first_number..).zip(&self.nodes[run.labels.clone()]) {
                    deadline.check_at(1 + number as usize)?;
                    // A seed that the look-up did not find is nobody's neighbor.
                    if node < Handle::MAX {
                        table.find_or_put(node, number);
                    }
                }
            }
            let later = next.first().into_iter().flat_map(|it| self.runs_of(it.subgraph));
            later.for_each(|run| fetch_all(&self.nodes[run.labels.clone()]));
            let mut next = next.iter();
            for Shoot { neighbors, labels, .. } in own {
                if let Some(later) = next.next() {
                    fetch_all(later.neighbors);
                    fetch_all(later.labels);
                }
                let first = count;
                for (start, labels) in (0..).step_by(STEPS).zip(labels.chunks_mut(STEPS)) {
                    deadline.check_at(start.max(1))?;
                    for (at, label) in (start..).zip(labels) {
                        let (neighbor, is_new);
                        neighbor = neighbors[at];
                        (*label, is_new) = table.find_or_put(neighbor, count);
                        neighbors[(count - first) as usize] = neighbor;
                        count += u32::from(is_new);
                    }
                }
                *neighbors = &mut std::mem::take(neighbors)[..(count - first) as usize];
            }
            Ok(())
        })
    }

    /// Replaces the local numbers with labels.
    fn label(&self, shoots: &mut [Shoot], deadline: &Deadline) -> Result<(), Error> {
        let mut label_of = Vec::new();
        for_each_subgraph(shoots, deadline, |own, next| {
            next.iter().for_each(|it| fetch_all(it.labels));
            label_of.resize(self.size(own[0].subgraph) as usize, 0);
            for Run { labels, first_number, .. } in self.runs_of(own[0].subgraph) {
                let own = &mut label_of[*first_number as usize..][..labels.len()];
                own.iter_mut().zip(labels.start as u32..).for_each(|(it, label)| *it = label);
            }
            for shoot in own {
                shoot.labels.iter_mut().for_each(|it| *it = label_of[*it as usize]);
            }
            Ok(())
        })
    }

    /// A subgraph's runs, the latest first.
    fn runs_of(&self, subgraph: u32) -> impl Iterator<Item = &Run> {
        let run = |at: Option<u32>| at.map(|at| &self.runs[at as usize]);
        successors(run(self.latest[subgraph as usize]), move |it| run(it.earlier))
    }

    /// How many nodes a subgraph has.
    fn size(&self, subgraph: u32) -> u32 {
        self.runs_of(subgraph).next().map_or(0, |run| run.first_number + run.labels.len() as u32)
    }

    fn add_run(&mut self, subgraph: u32, nodes: &[Handle]) {
        if !nodes.is_empty() {
            let labels = self.nodes.len()..self.nodes.len() + nodes.len();
            self.nodes.extend_from_slice(nodes);
            self.subgraph_of.resize(labels.end, subgraph);
            let first_number = self.size(subgraph);
            let earlier = self.latest[subgraph as usize].replace(self.runs.len() as u32);
            self.runs.push(Run { labels, first_number, subgraph, earlier });
        }
    }
}

/// Merges a relation's neighbors, makes room for their labels, and divides both among the runs that drew them.
fn shoots<'a>(
    all: &[Forest],
    Growth { target, frontier, draws, merged: drawn, edges }: &'a mut Growth,
    deadline: &Deadline,
) -> Result<Vec<Shoot<'a>>, Error> {
    let (Forest { nodes, runs, .. }, mut merged) = (&all[*target], draws.merged());
    let run_at = |label| runs.partition_point(|run| run.labels.start < label);
    let (before, mut shoots) = (edges.neighbors.len(), Vec::new());
    edges.neighbors.resize(before + draws.edges(), 0);
    let mut room = &mut edges.neighbors[before..];
    drawn.clear();
    for (step, run) in runs[run_at(frontier.start)..run_at(frontier.end)].iter().enumerate() {
        deadline.check_at(step)?;
        let first = drawn.len();
        merged.take(&nodes[run.labels.clone()], &mut edges.counts, drawn);
        if let Some(labels @ [_, ..]) = room.split_off_mut(..drawn.len() - first) {
            shoots.push(Shoot { subgraph: run.subgraph, rank: 0, neighbors: &mut [], labels });
        }
    }
    let mut drawn = &mut drawn[..];
    for shoot in &mut shoots {
        shoot.neighbors = drawn.split_off_mut(..shoot.labels.len()).expect("each has a label");
    }
    Ok(shoots)
}

/// Divides shoots that are in order of subgraph into at most `count` shares of whole subgraphs.
fn shares<'s, 'a>(
    mut all: &'s mut [Shoot<'a>],
    count: usize,
) -> impl Iterator<Item = &'s mut [Shoot<'a>]> {
    let least = all.len().div_ceil(count);
    std::iter::from_fn(move || {
        let last = all[..least.min(all.len())].last()?.subgraph;
        let end = all.partition_point(|it| it.subgraph <= last);
        all.split_off_mut(..end)
    })
}

/// Calls `each` with the shoots of one subgraph after another, and with those of the next, which it may prefetch.
fn for_each_subgraph<'a>(
    shoots: &mut [Shoot<'a>],
    deadline: &Deadline,
    mut each: impl FnMut(&mut [Shoot<'a>], &[Shoot<'a>]) -> Result<(), Error>,
) -> Result<(), Error> {
    let mut subgraphs = shoots.chunk_by_mut(|a, b| a.subgraph == b.subgraph).peekable();
    let mut steps = 0;
    while let Some(own) = subgraphs.next() {
        steps += own.iter().map(|it| it.labels.len()).sum::<usize>();
        if steps >= Deadline::STEPS {
            deadline.check()?;
            steps = 0;
        }
        each(own, subgraphs.peek().map_or(&[], |next| next))?;
    }
    Ok(())
}
