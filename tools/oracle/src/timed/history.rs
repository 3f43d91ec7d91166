//! The import and the writes since, as tables of edges and of row versions that only grow.

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use shoal_workload::{Graph, Node, Timeline};

use crate::bars::Bars;
use crate::rule_changes::{Eras, NewRules};
use crate::{RowHash, row_hashes};

/// Generated edges or rows that one thread makes at a time.
const CHUNK: usize = 4096;

/// The rules that the import gave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rules {
    /// An edge is listed at `dst` alone.
    pub directed: bool,
    /// An epoch holds only the edges that are at most this much older than its clock.
    pub window: Option<i64>,
    /// Rows are read as of the last multiple of this.
    pub row_step: i64,
}

/// What one write, or an import, holds. A column that the graph does not have is empty.
#[derive(Clone, Copy, Debug, Default)]
pub struct Write<'a> {
    /// One end of each edge.
    pub src: &'a [i64],
    /// The other end.
    pub dst: &'a [i64],
    /// When each edge happened.
    pub time: &'a [i64],
    /// When each edge became known, if that is not its time.
    pub known_at: &'a [i64],
    /// Each edge's attributes.
    pub attr: &'a [u8],
    /// Each edge's id.
    pub e_id: &'a [i64],
    /// The nodes that get a row. An import lists a node once for each version, in order of time.
    pub ids: &'a [i64],
    /// Their rows, one after another.
    pub x: &'a [u8],
    /// The time from which each row is valid. Imported rows without one are older than everything.
    pub row_time: &'a [i64],
}

impl<'a> Write<'a> {
    /// When each edge became known, as far as the write says.
    pub(super) fn known(&self) -> &'a [i64] {
        if self.known_at.is_empty() { self.time } else { self.known_at }
    }

    /// Both ends of each edge, each with when the edge became known.
    pub(super) fn ends(&self) -> impl Iterator<Item = (&'a i64, &'a i64)> + use<'a> {
        self.src.iter().zip(self.known()).chain(self.dst.iter().zip(self.known()))
    }
}

/// Why the service must have refused a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refused {
    /// The node did not exist in that epoch, or at that time.
    #[error("node {0} did not exist then")]
    UnknownNode(i64),
    /// The request needs edges or rows that have left the window.
    #[error("the request reaches below the horizon")]
    TimeExpired,
    /// The epoch does not have one of the groups of features.
    #[error("the epoch does not have the group")]
    NoSuchGroup,
}

/// How many nodes, edges and row versions there were at an epoch.
#[derive(Clone, Copy, Debug)]
pub(super) struct Extent {
    pub epoch: u64,
    pub edges: u32,
    pub versions: u32,
    pub clock: i64,
}

/// One row of a node, and from when it holds.
#[derive(Clone, Copy)]
pub(super) struct Version {
    pub node: u32,
    /// Whether it created its node again, and so holds at once.
    pub is_rebirth: bool,
    pub time: i64,
    pub row: RowHash,
}

/// Everything that has happened to a graph with times or edge data.
pub struct History {
    pub(super) rules: Rules,
    pub(super) eras: Eras,
    /// The generator of the imported graph, if it was generated. Its nodes are then not in
    /// `numbers`.
    generator: Option<Graph>,
    numbers: FxHashMap<i64, u32>,
    /// By node.
    pub(super) ids: Vec<i64>,
    /// By edge: the imported ones, then the written ones, write by write and then in order of time.
    pub(super) ends: Vec<[u32; 2]>,
    /// When each became known, and the time that it was given.
    pub(super) known_at: Vec<i64>,
    pub(super) time: Vec<i64>,
    pub(super) attr: Vec<u8>,
    pub(super) e_id: Vec<i64>,
    /// In order of commit.
    pub(super) versions: Vec<Version>,
    /// The width of a row.
    pub(super) row_bytes: usize,
    /// Ascending. The first is the import's.
    pub(super) extents: Vec<Extent>,
    bars: Bars,
    /// When each written node was created.
    created: FxHashMap<u32, i64>,
    /// The latest time that any write has had.
    latest: i64,
    /// The latest time that each feed has written.
    feeds: Vec<i64>,
}

impl History {
    /// The epoch in which an import appears.
    const IMPORT: u64 = 1;

    fn empty(rules: Rules) -> Self {
        let (numbers, ids, ends, time, attr, e_id, versions, extents) = Default::default();
        let (known_at, bars, created, feeds) = Default::default();
        Self {
            rules,
            eras: Eras::new(vec![rules.window], rules.row_step),
            generator: None,
            numbers,
            ids,
            ends,
            known_at,
            time,
            attr,
            e_id,
            versions,
            row_bytes: 1,
            extents,
            bars,
            created,
            latest: i64::MIN,
            feeds,
        }
    }

    /// The timed variant of a generated graph.
    pub fn generated(graph: &Graph, timeline: Timeline, rules: Rules) -> Self {
        let spec = graph.spec();
        let mut history = Self::empty(rules);
        history.generator = Some(graph.clone());
        history.ids = (0..spec.nodes).into_par_iter().map(|node| graph.id(Node(node))).collect();
        let ends = |edge| <[Node; 2]>::from(graph.edge(edge as u64)).map(|end| end.0 as u32);
        history.ends = (0..spec.edges as usize).into_par_iter().map(ends).collect();
        for first in (0..spec.edges).step_by(CHUNK) {
            let data = timeline.edge_data(graph, first..spec.edges.min(first + CHUNK as u64));
            history.time.extend(data.time);
            history.attr.extend(data.attr);
            history.e_id.extend(data.e_id);
        }

        let hash = |ids| row_hashes(&graph.rows(ids), spec.row_bytes());
        let first_rows: Vec<RowHash> = history.ids.par_chunks(CHUNK).flat_map_iter(hash).collect();
        history.versions.extend((0..).zip(first_rows).map(|(node, row)| Version {
            node,
            is_rebirth: false,
            time: 0,
            row,
        }));
        history.versions.par_extend((0..timeline.days).into_par_iter().flat_map_iter(|day| {
            let mut versions = Vec::new();
            for nodes in timeline.rewritten_on(graph, day).chunks(CHUNK) {
                let rows = timeline.new_rows(graph, day, nodes);
                let hashes = row_hashes(&rows.x, spec.row_bytes());
                for ((node, time), row) in nodes.iter().zip(rows.time).zip(hashes) {
                    versions.push(Version { node: node.0 as u32, is_rebirth: false, time, row });
                }
            }
            versions
        }));
        history.known_at = history.time.clone();
        history.versions.iter().for_each(|it| history.bars.raise(it.node, it.time));
        history.close(Self::IMPORT, history.time.iter().copied().max().unwrap_or(i64::MIN));
        history
    }

    /// Any graph, given whole.
    pub fn imported(graph: &Write, rules: Rules) -> Result<Self, Refused> {
        let mut history = Self::empty(rules);
        history.add(graph, true)?;
        history.close(Self::IMPORT, graph.known().iter().copied().max().unwrap_or(i64::MIN));
        Ok(history)
    }

    /// The clock so far: what the next write's acknowledgement must report.
    pub fn clock(&self) -> i64 {
        self.extents.last().map_or(i64::MIN, |last| last.clock)
    }

    /// Declares so many feeds, none of which is ever idle.
    pub fn set_feeds(&mut self, count: usize) {
        self.feeds = vec![i64::MIN; count];
    }

    /// Changes the rules. It must have been given all the writes up to their epoch.
    pub fn change_rules(&mut self, rules: NewRules) {
        let Extent { edges, versions, clock, .. } = self.at(rules.epoch);
        let of_rows = self.versions[..versions as usize].iter().map(|it| &it.time);
        let latest = of_rows.chain(&self.known_at[..edges as usize]).copied().max();
        self.eras.add(rules, clock, latest.unwrap_or(clock));
    }

    pub(super) fn horizon(&self, epoch: u64) -> i64 {
        self.eras.horizon(0, epoch, self.at(epoch).clock)
    }

    /// Adds the write with the next position. One that has an edge to nowhere changes nothing.
    pub fn apply(&mut self, epoch: u64, write: &Write) -> Result<(), Refused> {
        self.apply_of(None, epoch, write).map(drop)
    }

    /// As [`History::apply`], for a write that may be a feed's. Returns how many of its rows are superseded.
    pub fn apply_of(
        &mut self,
        feed: Option<usize>,
        epoch: u64,
        write: &Write,
    ) -> Result<u64, Refused> {
        self.add(write, true).inspect(|_| self.advance(feed, epoch, write))
    }

    /// Moves the clock as far as a write that has been added allows, and ends that write.
    pub(super) fn advance(&mut self, feed: Option<usize>, epoch: u64, write: &Write) {
        let latest = write.known().iter().chain(write.row_time).copied().fold(i64::MIN, i64::max);
        self.latest = self.latest.max(latest);
        feed.into_iter().for_each(|feed| self.feeds[feed] = self.feeds[feed].max(latest));
        let reached = self.feeds.iter().copied().min().unwrap_or(latest);
        self.close(epoch, reached.max(self.clock()));
    }

    /// Adds a write's edges and rows, and returns how many of those are superseded. Unless its times of rows
    /// `are_given`, they are those that the service would choose.
    pub(super) fn add(&mut self, write: &Write, are_given: bool) -> Result<u64, Refused> {
        let unknown = |id: &&i64| self.number(**id).is_none() && !write.ids.contains(id);
        if let Some(&id) = write.src.iter().chain(write.dst).find(unknown) {
            return Err(Refused::UnknownNode(id));
        }
        let arrival = self.clock();
        let time_at = |times: &[i64], at: usize| times.get(at).map_or(arrival, |&t| t.max(arrival));

        let mut superseded = 0;
        let row_bytes = write.x.len().checked_div(write.ids.len()).unwrap_or(self.row_bytes);
        self.row_bytes = row_bytes;
        let (is_import, undated) = (self.extents.is_empty(), write.known().iter().copied().max());
        let undated =
            if is_import { i64::MIN } else { undated.unwrap_or(self.latest).max(arrival) };
        let mut first_edges = FxHashMap::default();
        let dates_first_rows = !is_import && write.row_time.len() < write.ids.len();
        for (&id, &time) in
            write.ends().filter(|it| dates_first_rows && self.number(*it.0).is_none())
        {
            first_edges.entry(id).and_modify(|first| *first = time.min(*first)).or_insert(time);
        }
        for (at, (&id, row)) in write.ids.iter().zip(row_hashes(write.x, row_bytes)).enumerate() {
            let last = undated;
            let undated = match (first_edges.get(&id), self.number(id)) {
                (Some(&first), _) => first.max(arrival),
                // Its node's imported rows are among the times that the graph has been given.
                (_, Some(node)) if write.time.is_empty() => undated.max(self.bars.of(node)),
                _ => undated,
            };
            let time = write.row_time.get(at).map_or(undated, |&time| time.max(arrival));
            let node = self.number(id).unwrap_or_else(|| {
                let node = self.ids.len() as u32;
                self.numbers.insert(id, node);
                self.ids.push(id);
                self.created.extend((!is_import).then_some((node, time)));
                node
            });
            let given = write.row_time.get(at).copied().filter(|_| are_given);
            // A row without a time counts as given that from which it holds.
            let given = given.or(write.row_time.is_empty().then(|| time.max(last)));
            if is_import {
                self.bars.raise(node, time);
            } else if !self.bars.admit(node, (given.unwrap_or(time), given.is_some()), arrival) {
                superseded += 1;
                continue;
            }
            self.create_by(node, time);
            self.versions.push(Version { node, is_rebirth: false, time, row });
        }

        let attr_bytes = write.attr.len().checked_div(write.src.len()).unwrap_or(0);
        let mut order: Vec<usize> = (0..write.src.len()).collect();
        order.sort_by_key(|&at| time_at(write.known(), at));
        for at in order {
            let number = |id| self.number(id).expect("every end was found above");
            let ends = [write.src[at], write.dst[at]].map(number);
            self.ends.push(ends);
            let time = time_at(write.known(), at);
            for node in ends {
                if self.create_by(node, time) {
                    let row = row_hashes(&vec![0; row_bytes], row_bytes)[0];
                    self.versions.push(Version { node, is_rebirth: false, time, row });
                }
            }
            self.time.extend(write.time.get(at));
            self.known_at.extend(write.time.get(at).map(|_| time));
            self.attr.extend(&write.attr[at * attr_bytes..][..attr_bytes]);
            self.e_id.extend(write.e_id.get(at));
        }
        Ok(superseded)
    }

    /// Makes a written node exist by a time. Returns whether it did not.
    fn create_by(&mut self, node: u32, time: i64) -> bool {
        let later = self.created.get_mut(&node).filter(|created| time < **created);
        later.map(|created| *created = time).is_some()
    }

    /// Gives up the edges and rows that neither `epoch` nor any later one can show, so that a long
    /// run with a window fits in memory. No earlier epoch may be asked about afterwards.
    pub fn forget_before(&mut self, epoch: u64) {
        let (horizon, versions) = (self.horizon(epoch), self.at(epoch).versions);
        if horizon == i64::MIN {
            return;
        }
        let expired = self.known_at.iter().take_while(|&&time| time < horizon).count();
        self.attr.drain(..expired * self.attr_of(0).len());
        self.e_id.drain(..expired.min(self.e_id.len()));
        self.known_at.drain(..expired);
        self.time.drain(..expired);
        self.ends.drain(..expired);

        // Of the rows from before the horizon's step, each node needs only its last.
        let start = self.eras.step_start(horizon);
        let mut has_later = vec![false; self.ids.len()];
        let mut old: Vec<Version> = self.versions.drain(..versions as usize).collect();
        old.sort_by_key(|it| it.time);
        old.reverse();
        old.retain(|it| {
            it.time > start || !std::mem::replace(&mut has_later[it.node as usize], true)
        });
        let dropped = versions - old.len() as u32;
        self.versions.splice(..0, old.into_iter().rev());
        for extent in &mut self.extents {
            extent.edges = extent.edges.saturating_sub(expired as u32);
            extent.versions = extent.versions.saturating_sub(dropped);
        }
    }

    fn close(&mut self, epoch: u64, clock: i64) {
        assert!(epoch >= self.extents.last().map_or(0, |last| last.epoch), "writes come in order");
        assert!(self.ends.len().max(self.versions.len()) < 1 << 31, "the oracle is full");
        let (edges, versions) = (self.ends.len() as u32, self.versions.len() as u32);
        self.extents.push(Extent { epoch, edges, versions, clock });
    }

    pub(super) fn number(&self, id: i64) -> Option<u32> {
        let generated = self.generator.as_ref().and_then(|graph| graph.node(id));
        generated.map(|node| node.0 as u32).or_else(|| self.numbers.get(&id).copied())
    }

    pub(super) fn attr_of(&self, edge: usize) -> &[u8] {
        let bytes = self.attr.len() / self.ends.len().max(1);
        &self.attr[edge * bytes..][..bytes]
    }

    /// The counts after every write up to `epoch` had been applied.
    pub(super) fn at(&self, epoch: u64) -> Extent {
        match self.extents.partition_point(|extent| extent.epoch <= epoch) {
            0 => Extent { epoch, edges: 0, versions: 0, clock: i64::MIN },
            after => self.extents[after - 1],
        }
    }
}
