//! The import and the writes since, as tables of nodes, edges and row versions that only grow.

use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Key, Rules};
use crate::rule_changes::{Eras, NewRules};
use crate::{RowHash, UnknownNode, row_hashes};

/// The fewest edges whose ends one thread looks up.
const CHUNK: usize = 1 << 14;

/// What one write, or a piece of an import, holds.
#[derive(Clone, Debug, Default)]
pub struct Write {
    /// Its nodes, by type.
    pub nodes: Vec<WriteNodes>,
    /// Its edges, by relation. No relation is here twice.
    pub edges: Vec<WriteEdges>,
}

/// Nodes of one type, which are created if they do not exist.
#[derive(Clone, Debug, Default)]
pub struct WriteNodes {
    /// The type.
    pub node_type: &'static str,
    /// The nodes. An import lists one once for each version, in order of time.
    pub ids: Vec<i64>,
    /// The name of each group that is written, with a row for each of `ids`.
    pub features: Vec<(&'static str, Vec<u8>)>,
    /// The time from which each node's rows are valid. It is empty in a graph without times.
    pub row_time: Vec<i64>,
}

/// Edges of one relation. A column that it does not have is empty.
#[derive(Clone, Debug, Default)]
pub struct WriteEdges {
    /// The relation.
    pub key: Key<'static>,
    /// Where each edge starts.
    pub src: Vec<i64>,
    /// Where each edge ends.
    pub dst: Vec<i64>,
    /// When each edge happened.
    pub time: Vec<i64>,
    /// Each edge's attributes.
    pub attr: Vec<u8>,
    /// Each edge's id.
    pub e_id: Vec<i64>,
}

/// The nodes of a type, numbered as they appear.
#[derive(Clone, Default)]
pub(super) struct NodeTable {
    pub numbers: FxHashMap<i64, u32>,
    pub ids: Vec<i64>,
    pub created: Vec<i64>,
}

/// The edges of a relation: the imported ones, then the written ones, write by write and then in order of time.
#[derive(Clone, Default)]
pub(super) struct EdgeTable {
    pub ends: Vec<[u32; 2]>,
    pub known_at: Vec<i64>,
    pub time: Vec<i64>,
    pub attr: Vec<u8>,
    pub e_id: Vec<i64>,
    /// The edges so far, if repeats are merged.
    joined: FxHashSet<[u32; 2]>,
}

/// The rows of a group. Every node has a version from its creation on, even if the group was added later.
#[derive(Clone, Default)]
pub(super) struct RowTable {
    /// Each node's versions are in order of time here.
    pub versions: Vec<Version>,
    /// By node: the latest `row_time` that it was given, and the time of its newest version.
    newest: Vec<(i64, i64)>,
}

#[derive(Clone, Copy)]
pub(super) struct Version {
    pub node: u32,
    pub time: i64,
    pub row: RowHash,
}

/// How long each table was at an epoch.
#[derive(Clone, Debug)]
pub(super) struct Extent {
    pub epoch: u64,
    pub clock: i64,
    pub nodes: Vec<u32>,
    pub edges: Vec<u32>,
    pub versions: Vec<u32>,
}

/// Everything that has happened to a graph with types. Its tables are in the order of its [`Rules`].
pub struct History {
    pub(super) rules: Rules,
    pub(super) eras: Eras,
    pub(super) nodes: Vec<NodeTable>,
    pub(super) edges: Vec<EdgeTable>,
    pub(super) rows: Vec<RowTable>,
    /// Ascending. The first is the import's.
    pub(super) extents: Vec<Extent>,
    /// The latest time that each feed has written.
    feeds: Vec<i64>,
}

impl History {
    /// The epoch in which an import appears.
    const IMPORT: u64 = 1;

    /// A graph that is given in pieces. No piece has an edge of a node that only a later one has.
    pub fn imported(
        rules: Rules,
        pieces: impl IntoIterator<Item = Write>,
    ) -> Result<Self, UnknownNode> {
        let mut history = Self {
            nodes: vec![NodeTable::default(); rules.types.len()],
            edges: vec![EdgeTable::default(); rules.relations.len()],
            rows: vec![RowTable::default(); rules.groups.len()],
            eras: Eras::new(
                rules.with_own_window(rules.relations.iter().map(|it| it.window).collect()),
                rules.row_step,
            ),
            rules,
            extents: Vec::new(),
            feeds: Vec::new(),
        };
        pieces.into_iter().try_for_each(|piece| history.add(Self::IMPORT, &piece).map(drop))?;
        let latest = history.edges.iter().flat_map(|it| &it.time).copied().max();
        history.close(Self::IMPORT, latest.unwrap_or(i64::MIN));
        Ok(history)
    }

    /// Changes the rules. It must have been given all the writes up to their epoch.
    pub fn change_rules(&mut self, rules: NewRules) {
        let Extent { edges, versions, clock, .. } = self.at(rules.epoch).clone();
        let rows = self.rows.iter().zip(versions).flat_map(|(it, n)| &it.versions[..n as usize]);
        let edges =
            self.edges.iter().zip(edges).flat_map(|(it, n)| it.known_at.iter().take(n as usize));
        let latest = rows.map(|it| it.time).chain(edges.copied()).max();
        let windows = self.rules.with_own_window(rules.windows);
        self.eras.add(NewRules { windows, ..rules }, clock, latest.unwrap_or(clock));
    }

    /// The clock so far: what the next write's acknowledgement must report.
    pub fn clock(&self) -> i64 {
        self.extents.last().map_or(i64::MIN, |last| last.clock)
    }

    /// Declares so many feeds, none of which is ever idle.
    pub fn set_feeds(&mut self, count: usize) {
        self.feeds = vec![i64::MIN; count];
    }

    /// Adds the write with the next position, which may be a feed's. Returns how many of its rows are
    /// superseded. A write that has an edge to nowhere changes nothing.
    pub fn apply(
        &mut self,
        feed: Option<usize>,
        epoch: u64,
        write: &Write,
    ) -> Result<u64, UnknownNode> {
        let superseded = self.add(epoch, write)?;
        let of_rows = write.nodes.iter().flat_map(|it| &it.row_time);
        let times = write.edges.iter().flat_map(|it| &it.time).chain(of_rows);
        let latest = times.copied().fold(i64::MIN, i64::max);
        feed.into_iter().for_each(|feed| self.feeds[feed] = self.feeds[feed].max(latest));
        let reached = self.feeds.iter().copied().min().unwrap_or(latest);
        self.close(epoch, reached.max(self.clock()));
        Ok(superseded)
    }

    fn add(&mut self, epoch: u64, write: &Write) -> Result<u64, UnknownNode> {
        for edges in &write.edges {
            for (node_type, ids) in [(edges.key[0], &edges.src), (edges.key[2], &edges.dst)] {
                let known = &self.nodes[self.rules.type_named(node_type)].numbers;
                let given = write.nodes.iter().filter(|it| it.node_type == node_type);
                let given = FxHashSet::from_iter(given.flat_map(|it| &it.ids));
                let unknown = |id: &&i64| !known.contains_key(id) && !given.contains(id);
                if let Some(&id) = ids.par_iter().with_min_len(CHUNK).find_first(unknown) {
                    return Err(UnknownNode(id));
                }
            }
        }
        let superseded = write.nodes.iter().map(|nodes| self.add_nodes(epoch, nodes)).sum();
        write.edges.iter().for_each(|edges| self.add_edges(edges));
        Ok(superseded)
    }

    fn add_nodes(&mut self, epoch: u64, write: &WriteNodes) -> u64 {
        let arrival = self.clock();
        let given_at = |at: usize| write.row_time.get(at).copied().unwrap_or(i64::MIN);
        let table = &mut self.nodes[self.rules.type_named(write.node_type)];
        let number = |(at, &id): (usize, &i64)| {
            *table.numbers.entry(id).or_insert_with(|| {
                table.ids.push(id);
                table.created.push(given_at(at).max(arrival));
                table.ids.len() as u32 - 1
            })
        };
        let nodes = Vec::from_iter(write.ids.iter().enumerate().map(number));

        let mut superseded = 0;
        let groups = self.rules.groups.iter().zip(&mut self.rows);
        for (group, rows) in groups.filter(|it| it.0.node_type == write.node_type) {
            let is_named = |it: &&(_, _)| it.0 == group.name && group.epochs.contains(&epoch);
            let Some((_, x)) = write.features.iter().find(is_named) else {
                let row = row_hashes(&vec![0; group.row_bytes], group.row_bytes)[0];
                for (node, &time) in table.created.iter().enumerate().skip(rows.newest.len()) {
                    rows.versions.push(Version { node: node as u32, time, row });
                    rows.newest.push((i64::MIN, time));
                }
                continue;
            };
            rows.newest.resize(table.ids.len(), (i64::MIN, i64::MIN));
            for (at, (&node, row)) in nodes.iter().zip(row_hashes(x, group.row_bytes)).enumerate() {
                let (latest_given, newest) = &mut rows.newest[node as usize];
                if given_at(at) < *latest_given {
                    superseded += 1;
                    continue;
                }
                (*latest_given, *newest) = (given_at(at), given_at(at).max(arrival).max(*newest));
                rows.versions.push(Version { node, time: *newest, row });
            }
        }
        superseded
    }

    fn add_edges(&mut self, write: &WriteEdges) {
        let arrival = self.clock();
        let place = self.rules.relations.iter().position(|it| it.key == write.key);
        let place = place.expect("the rules have the relation");
        let (merge, table) = (self.rules.relations[place].merge, &mut self.edges[place]);
        let [sources, targets] =
            [0, 2].map(|end| &self.nodes[self.rules.type_named(write.key[end])].numbers);
        let ends = write.src.par_iter().zip(&write.dst).with_min_len(CHUNK);
        let ends: Vec<_> = ends.map(|(src, dst)| [sources[src], targets[dst]]).collect();

        let attr_bytes = write.attr.len().checked_div(ends.len()).unwrap_or(0);
        let known_at = |at: usize| write.time.get(at).map(|&time| time.max(arrival));
        let mut order = Vec::from_iter(0..ends.len());
        order.sort_by_key(|&at| known_at(at));
        for at in order.into_iter().filter(|&at| !merge || table.joined.insert(ends[at])) {
            table.ends.push(ends[at]);
            table.time.extend(write.time.get(at));
            table.known_at.extend(known_at(at));
            table.attr.extend(&write.attr[at * attr_bytes..][..attr_bytes]);
            table.e_id.extend(write.e_id.get(at));
        }
    }

    fn close(&mut self, epoch: u64, clock: i64) {
        assert!(epoch >= self.extents.last().map_or(0, |last| last.epoch), "writes come in order");
        let count = |len| u32::try_from(len).expect("the oracle holds under 2^32 of each thing");
        self.extents.push(Extent {
            epoch,
            clock,
            nodes: self.nodes.iter().map(|it| count(it.ids.len())).collect(),
            edges: self.edges.iter().map(|it| count(it.ends.len())).collect(),
            versions: self.rows.iter().map(|it| count(it.versions.len())).collect(),
        });
    }

    /// The tables' lengths after every write up to `epoch` had been applied.
    pub(super) fn at(&self, epoch: u64) -> &Extent {
        &self.extents[self.extents.partition_point(|it| it.epoch <= epoch).saturating_sub(1)]
    }
}

impl EdgeTable {
    pub fn attr_of(&self, edge: usize) -> &[u8] {
        let bytes = self.attr.len() / self.ends.len().max(1);
        &self.attr[edge * bytes..][..bytes]
    }
}
