//! Batches and rows at any epoch, as of any time.

use std::borrow::Cow;

use rustc_hash::FxHashMap;

use super::history::{Extent, History, Refused};
use crate::lists::{Entry, Lists};
use crate::{Digest, RowHash, positions, subgraph_seed};

/// A batch that was asked for.
#[derive(Clone, Copy, Debug, Default)]
pub struct Request<'a> {
    /// The nodes to start from.
    pub seeds: &'a [i64],
    /// How many entries to draw at each hop; -1 for all.
    pub fanouts: &'a [i32],
    /// Fixes the draws.
    pub seed: u64,
    /// Each seed's time, or nothing.
    pub input_time: &'a [i64],
    /// Reads as of just before each time, as for a labelled edge.
    pub just_before: bool,
    /// How far before its seed's time an edge may be.
    pub time_window: Option<i64>,
    /// Takes the latest entries in place of a uniform draw.
    pub last: bool,
    /// Gives each seed a subgraph of its own even without times.
    pub disjoint: bool,
}

/// A batch with its times and edge data. A column that it does not have is empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Batch {
    /// The fields that every batch has.
    pub plain: crate::Batch,
    /// Each node's seed.
    pub batch: Vec<i64>,
    /// Each edge's time.
    pub time: Vec<i64>,
    /// Each edge's attributes.
    pub attr: Vec<u8>,
    /// Each edge's id.
    pub e_id: Vec<i64>,
}

impl Batch {
    /// What [`Digest::with_edge_data`] gives for this batch.
    pub fn digest(&self) -> Digest {
        self.plain.digest().with_edge_data(&self.batch, &self.time, &self.attr, &self.e_id)
    }
}

/// A [`History`] arranged by node.
pub struct Oracle {
    history: History,
    /// Each node's list. An entry is twice its edge's number, plus one if the neighbor is `dst`.
    entries: Lists,
    /// The numbers of each node's row versions, in order of time and then of commit.
    versions: Lists,
    /// Whether the edges are numbered in order of time, as those of a generated graph are.
    is_in_time_order: bool,
    /// Whether the written ones are, as they are without feeds. An epoch then has the start of each list.
    only_appends: bool,
}

impl Oracle {
    /// Sorts every list, on all cores.
    pub fn new(history: History) -> Self {
        let imported = history.extents[0].edges as usize;
        let entries = Lists::new(
            history.ids.len(),
            history.ends.len() as u64,
            |edge, entries| {
                let [src, dst] = history.ends[edge as usize];
                entries.push(Entry { node: dst, value: 2 * edge as u32 });
                if !history.rules.directed && src != dst {
                    entries.push(Entry { node: src, value: 2 * edge as u32 + 1 });
                }
            },
            |entry| match (entry / 2) as usize {
                edge if edge < imported => Ok((
                    history.known_at.get(edge).copied(),
                    history.ids[history.ends[edge][entry as usize % 2] as usize],
                    history.e_id.get(edge),
                    history.attr_of(edge),
                )),
                written => Err((history.known_at.get(written), written)),
            },
        );
        let versions = Lists::new(
            history.ids.len(),
            history.versions.len() as u64,
            |version, entries| {
                let node = history.versions[version as usize].node;
                entries.push(Entry { node, value: version as u32 });
            },
            |version| (history.versions[version as usize].time, version),
        );
        let only_appends = history.known_at.iter().skip(imported).is_sorted();
        Self {
            is_in_time_order: history.known_at.is_sorted(),
            only_appends,
            history,
            entries,
            versions,
        }
    }

    /// The history again, so that more writes can be added to it.
    pub fn into_history(self) -> History {
        self.history
    }

    /// The clock at `epoch`.
    pub fn clock(&self, epoch: u64) -> i64 {
        self.history.at(epoch).clock
    }

    /// The hashes of these nodes' rows at `epoch`, each as of its time if there are times.
    pub fn rows(
        &self,
        epoch: u64,
        ids: &[i64],
        input_time: &[i64],
    ) -> Result<Vec<RowHash>, Refused> {
        let request =
            Request { seeds: ids, input_time, time_window: Some(0), ..Request::default() };
        Ok(self.sample(epoch, &request)?.plain.rows)
    }

    /// Whether a node existed at an epoch, and at a time if there is one, even if that time has expired.
    pub fn exists(&self, epoch: u64, id: i64, time: Option<i64>) -> bool {
        self.find(self.history.at(epoch), id, time).is_ok()
    }

    /// The batch that a request gives at `epoch`.
    pub fn sample(&self, epoch: u64, request: &Request) -> Result<Batch, Refused> {
        let (history, extent) = (&self.history, self.history.at(epoch));
        let is_disjoint = request.disjoint || !request.input_time.is_empty();
        let horizon = history.horizon(epoch);
        let time_of = |subgraph: usize| {
            request.input_time.get(subgraph).map(|time| time - i64::from(request.just_before))
        };
        let earliest = |time: i64| request.time_window.map_or(i64::MIN, |n| time.saturating_sub(n));
        if (0..request.seeds.len()).filter_map(time_of).any(|time| earliest(time) < horizon) {
            return Err(Refused::TimeExpired);
        }

        // Comparing an edge's number spares the cache miss of looking up its time.
        let expired = self
            .is_in_time_order
            .then(|| history.known_at.partition_point(|&it| it < horizon) as u32);

        // The same node of the graph may be in several subgraphs, so a node of the batch is a pair of a
        // subgraph and a graph node.
        let mut nodes = Vec::new();
        for (at, &id) in request.seeds.iter().enumerate() {
            let node = self.find(extent, id, request.input_time.get(at).copied())?;
            nodes.push((if is_disjoint { at } else { 0 }, node));
        }
        let mut places: FxHashMap<(usize, u32), i64> = nodes.iter().copied().zip(0..).collect();
        let (mut neighbors, mut drawers, mut edges) = (Vec::new(), Vec::new(), Vec::new());
        let (mut num_sampled_nodes, mut num_sampled_edges) = (vec![nodes.len()], Vec::new());
        let (mut frontier, mut drawn) = (0..nodes.len(), Vec::new());
        for &fanout in request.fanouts {
            let (edges_before, mut lists, mut picks) = (edges.len(), Vec::new(), Vec::new());
            for drawer in frontier.clone() {
                let (subgraph, node) = nodes[drawer];
                self.entries.prefetch(|ahead| Some(nodes.get(drawer + ahead)?.1));
                let time = time_of(subgraph);
                let list = match (time, expired) {
                    (Some(time), _) => self.list(extent, node, earliest(time), time),
                    (None, Some(expired)) => self.entries_of(extent, node, expired).into(),
                    (None, None) => self.list(extent, node, horizon, i64::MAX),
                };
                let seed = match is_disjoint {
                    true => subgraph_seed(request.seed, request.seeds[subgraph], time),
                    false => request.seed,
                };
                let degree = list.len() as u64;
                positions(seed, history.ids[node as usize], degree, fanout, &mut drawn);
                if request.last {
                    drawn = (degree - drawn.len() as u64..degree).collect();
                }
                picks.extend(drawn.iter().map(|&position| (drawer, position as usize)));
                lists.push(list);
            }
            // Each look-up has a loop of its own, so that many of them wait for memory at once.
            let entry = |&(drawer, position): &(usize, usize)| {
                lists[drawer - frontier.start][position] as usize
            };
            let entries = Vec::from_iter(picks.iter().map(entry));
            let ends = Vec::from_iter(entries.iter().map(|it| history.ends[it / 2][it % 2]));
            for ((drawer, _), end) in picks.into_iter().zip(ends) {
                let neighbor = (nodes[drawer].0, end);
                neighbors.push(*places.entry(neighbor).or_insert_with(|| {
                    nodes.push(neighbor);
                    nodes.len() as i64 - 1
                }));
                drawers.push(drawer as i64);
            }
            edges.extend(entries.iter().map(|entry| entry / 2));
            frontier = frontier.end..nodes.len();
            num_sampled_nodes.push(frontier.len());
            num_sampled_edges.push(edges.len() - edges_before);
        }

        let version = |(at, &(subgraph, node)): (usize, &(usize, u32))| {
            self.versions.prefetch(|ahead| Some(nodes.get(at + ahead)?.1));
            self.version(extent, node, time_of(subgraph))
        };
        let versions = Vec::from_iter(nodes.iter().enumerate().map(version));
        // A neighbor has zeros before its first row.
        let zeros = crate::row_hashes(&vec![0; history.row_bytes], history.row_bytes)[0];
        let row = |(at, &version): (usize, &u32)| {
            let (version, time) = (history.versions[version as usize], time_of(nodes[at].0));
            let is_early = at >= request.seeds.len() && time.is_some_and(|it| it < version.time);
            if is_early { zeros } else { version.row }
        };
        let column = |of: &[i64]| edges.iter().filter_map(|&edge| of.get(edge).copied()).collect();
        Ok(Batch {
            plain: crate::Batch {
                n_id: nodes.iter().map(|&(_, node)| history.ids[node as usize]).collect(),
                edge_index: [neighbors, drawers].concat(),
                rows: versions.iter().enumerate().map(row).collect(),
                num_sampled_nodes,
                num_sampled_edges,
            },
            batch: nodes.iter().filter(|_| is_disjoint).map(|node| node.0 as i64).collect(),
            time: column(&history.time),
            attr: edges.iter().flat_map(|&edge| history.attr_of(edge)).copied().collect(),
            e_id: column(&history.e_id),
        })
    }

    /// A node's entries at an epoch that became known from `earliest` to `latest`.
    fn list(&self, extent: Extent, node: u32, earliest: i64, latest: i64) -> Cow<'_, [u32]> {
        let list = if self.only_appends {
            self.entries_of(extent, node, 0)
        } else {
            self.entries.of(node)
        };
        if self.history.time.is_empty() {
            return list.into();
        }
        let time = |entry: &u32| self.history.known_at[*entry as usize / 2];
        let list = &list[..list.partition_point(|entry| time(entry) <= latest)];
        let list = &list[list.partition_point(|entry| time(entry) < earliest)..];
        match self.only_appends {
            true => list.into(),
            false => list.iter().copied().filter(|entry| entry / 2 < extent.edges).collect(),
        }
    }

    /// A node's entries at an epoch, without those of the first `expired` edges.
    fn entries_of(&self, extent: Extent, node: u32, expired: u32) -> &[u32] {
        let list = self.entries.of(node);
        let list = &list[..list.partition_point(|entry| entry / 2 < extent.edges)];
        &list[list.partition_point(|entry| entry / 2 < expired)..]
    }

    fn first_version(&self, extent: Extent, node: u32) -> Option<u32> {
        self.versions.of(node).iter().copied().find(|&version| version < extent.versions)
    }

    /// The version of a node's row that a read as of `time` gets. That is the last one at or before
    /// `time` rounded down to the row step, or the node's first if it has none so early.
    fn version(&self, extent: Extent, node: u32, time: Option<i64>) -> u32 {
        let (versions, all) = (self.versions.of(node), &self.history.versions);
        let by = |time| versions.partition_point(|&version| all[version as usize].time <= time);
        let start = time.map_or(i64::MAX, |time| self.history.eras.step_start(time));
        let (before, in_step) = versions[..by(time.unwrap_or(i64::MAX))].split_at(by(start));
        let at_once = in_step.iter().filter(|&&version| all[version as usize].is_rebirth);
        let last = before.iter().chain(at_once).copied().rfind(|&it| it < extent.versions);
        last.or_else(|| self.first_version(extent, node)).expect("the node exists")
    }

    /// The node with this id, if it had been created by that epoch and that time.
    fn find(&self, extent: Extent, id: i64, time: Option<i64>) -> Result<u32, Refused> {
        let exists = |&node: &u32| {
            self.first_version(extent, node).is_some_and(|first| {
                time.is_none_or(|time| self.history.versions[first as usize].time <= time)
            })
        };
        self.history.number(id).filter(exists).ok_or(Refused::UnknownNode(id))
    }
}
