//! The import and the writes since, as tables of nodes, edges and row versions that only grow.

use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use super::removals::{Removal, Removals, WriteRemovals};
use super::{Group, Key, Rules};
use crate::bars::Bars;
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
    /// The edges that it removes.
    pub remove: Vec<WriteRemovals>,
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
    /// In a relation without times, when each edge became known. A graph with feeds needs that.
    pub known_at: Vec<i64>,
}

impl WriteEdges {
    /// The time that the writer gave each edge, if it gave any.
    fn given(&self) -> &[i64] {
        if self.time.is_empty() { &self.known_at } else { &self.time }
    }
}

/// The nodes of a type, numbered as they appear.
#[derive(Clone, Default)]
pub(super) struct NodeTable {
    pub numbers: FxHashMap<i64, u32>,
    pub ids: Vec<i64>,
    created: Vec<i64>,
    /// For a node that a slower feed has made exist sooner, each epoch that did so, and its time before that.
    former: FxHashMap<u32, Vec<(u64, i64)>>,
}

impl NodeTable {
    /// When a node was created, by the writes up to an epoch.
    pub fn created(&self, node: u32, epoch: u64) -> i64 {
        let former = self.former.get(&node).into_iter().flatten().find(|it| it.0 > epoch);
        former.map_or(self.created[node as usize], |it| it.1)
    }
}

/// The edges of a relation: the imported ones, then the written ones, write by write and then in order of time.
#[derive(Clone, Default)]
pub(super) struct EdgeTable {
    pub ends: Vec<[u32; 2]>,
    pub known_at: Vec<i64>,
    pub time: Vec<i64>,
    pub attr: Vec<u8>,
    pub e_id: Vec<i64>,
    /// For each written edge of a relation without times, its dates. A merged repeat may give it an earlier one.
    dates: FxHashMap<u32, Vec<Date>>,
    /// The number of the edge between each two nodes, if repeats are merged.
    joined: FxHashMap<[u32; 2], u32>,
    pub removals: Removals,
    /// The edges that their own writes removed, and from when.
    pub stillborn: FxHashMap<u32, i64>,
}

/// When an edge without a time became known, how many were dated before it, and in which epoch.
type Date = (i64, usize, u64);

impl EdgeTable {
    /// The date of an edge without a time, at an epoch. An imported one has none.
    pub fn date(&self, edge: u32, epoch: u64) -> Option<Date> {
        self.dates.get(&edge)?.iter().copied().filter(|it| it.2 <= epoch).min()
    }

    pub fn attr_of(&self, edge: usize) -> &[u8] {
        let bytes = self.attr.len() / self.ends.len().max(1);
        &self.attr[edge * bytes..][..bytes]
    }
}

/// The rows of a group. Every node has a version from its creation on, even if the group was added later.
#[derive(Clone, Default)]
pub(super) struct RowTable {
    /// In order of commit.
    pub versions: Vec<Version>,
    bars: Bars,
}

#[derive(Clone, Copy)]
pub(super) struct Version {
    pub node: u32,
    pub time: i64,
    pub row: RowHash,
    /// Whether it is the zeros that its node began with. They go if a slower feed creates the node sooner.
    pub is_blank: bool,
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
    /// The latest time that any write has had.
    latest: i64,
    /// How many edges without times have been written.
    dated: usize,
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
            latest: i64::MIN,
            dated: 0,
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
        let removals = self.edges.iter().filter_map(|it| it.removals.latest(rules.epoch));
        let latest = rows.map(|it| it.time).chain(edges.copied()).chain(removals).max();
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
        let times = write.edges.iter().flat_map(WriteEdges::given).chain(of_rows);
        let times = times.chain(write.remove.iter().flat_map(|it| &it.known_at));
        let latest = times.copied().fold(i64::MIN, i64::max);
        self.latest = self.latest.max(latest);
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
        let last_edge = write.edges.iter().flat_map(WriteEdges::given).copied().max();
        let of_rows = write.nodes.iter().flat_map(|it| &it.row_time).copied();
        let of_rows = of_rows.chain(write.remove.iter().flat_map(|it| it.known_at.clone()));
        let undated = last_edge.unwrap_or(of_rows.fold(self.latest, i64::max)).max(self.clock());
        let before = Vec::from_iter(self.edges.iter().map(|it| it.ends.len() as u32));
        write.remove.iter().for_each(|it| self.part(it));
        for edges in &write.edges {
            self.add_edges(edges, (epoch, undated), &write.remove);
        }
        for WriteRemovals { key, src, dst, known_at } in &write.remove {
            let (place, arrival) = (self.place_of(key), self.clock());
            let edges = [before[place], self.edges[place].ends.len() as u32];
            for (at, (&src, &dst)) in src.iter().zip(dst).enumerate() {
                let known_at = known_at.get(at).map_or(undated, |&it| it.max(arrival));
                self.edges[place].removals.add([src, dst], Removal { epoch, known_at, edges });
            }
        }
        if epoch > Self::IMPORT {
            self.create_ends(epoch, write, undated);
        }
        Ok(superseded)
    }

    fn place_of(&self, key: &Key) -> usize {
        let place = self.rules.relations.iter().position(|it| it.key == *key);
        place.expect("the rules have the relation")
    }

    /// Lets a relation that merges repeats take the removed edges anew.
    fn part(&mut self, WriteRemovals { key, src, dst, .. }: &WriteRemovals) {
        let place = self.place_of(key);
        let [sources, targets] =
            [0, 2].map(|end| &self.nodes[self.rules.type_named(key[end])].numbers);
        for (src, dst) in
            src.iter().zip(dst).filter_map(|(a, b)| sources.get(a).zip(targets.get(b)))
        {
            self.edges[place].joined.remove(&[*src, *dst]);
        }
    }

    /// Makes each node exist by its edges. One without a time does not bring it before a row of the same write.
    fn create_ends(&mut self, epoch: u64, write: &Write, undated: i64) {
        let rows = write.nodes.iter().flat_map(|it| it.ids.iter().map(|id| (it.node_type, id)));
        let (with_rows, mut ends) = (FxHashSet::from_iter(rows), Vec::new());
        for edges in &write.edges {
            for (node_type, ids) in [(edges.key[0], &edges.src), (edges.key[2], &edges.dst)] {
                ends.extend(ids.iter().enumerate().filter_map(|(at, id)| {
                    let undated = (!with_rows.contains(&(node_type, id))).then_some(undated);
                    Some((edges.given().get(at).copied().or(undated)?, node_type, *id))
                }));
            }
        }
        ends.sort_unstable();
        for (time, node_type, id) in ends {
            if let (node, true) = self.create_by(epoch, (node_type, id), time.max(self.clock())) {
                self.add_zeros(node_type, &[node], |_| true);
            }
        }
    }

    /// Makes a node exist by a time, unless it was imported. Returns its number, and whether it did not.
    fn create_by(&mut self, epoch: u64, (node_type, id): (&str, i64), time: i64) -> (u32, bool) {
        let place = self.rules.type_named(node_type);
        let (table, imported) =
            (&mut self.nodes[place], self.extents.first().map(|it| it.nodes[place]));
        let node = *table.numbers.entry(id).or_insert(table.ids.len() as u32);
        let Some(created) = table.created.get_mut(node as usize) else {
            table.ids.push(id);
            table.created.push(time);
            return (node, true);
        };
        let is_sooner = time < *created && imported.is_some_and(|it| it <= node);
        if is_sooner {
            table.former.entry(node).or_default().push((epoch, std::mem::replace(created, time)));
        }
        (node, is_sooner)
    }

    /// Gives some nodes zeros from their creation on, in each group that `lacks` a row for them.
    fn add_zeros(&mut self, node_type: &str, nodes: &[u32], lacks: impl Fn(&Group) -> bool) {
        let created = &self.nodes[self.rules.type_named(node_type)].created;
        let groups = self.rules.groups.iter().zip(&mut self.rows);
        for (group, rows) in groups.filter(|it| it.0.node_type == node_type && lacks(it.0)) {
            let row = row_hashes(&vec![0; group.row_bytes], group.row_bytes)[0];
            rows.versions.extend(nodes.iter().map(|&node| Version {
                node,
                time: created[node as usize],
                row,
                is_blank: true,
            }));
        }
    }

    fn add_nodes(&mut self, epoch: u64, write: &WriteNodes) -> u64 {
        let arrival = self.clock();
        let given_at = |at: usize| write.row_time.get(at).copied().unwrap_or(i64::MIN);
        let create =
            |(at, &id)| self.create_by(epoch, (write.node_type, id), given_at(at).max(arrival));
        let nodes = Vec::from_iter(write.ids.iter().enumerate().map(create));
        let rows_of = |group: &Group| {
            write.features.iter().find(|it| it.0 == group.name && group.epochs.contains(&epoch))
        };
        let new = Vec::from_iter(nodes.iter().filter(|it| it.1).map(|it| it.0));
        self.add_zeros(write.node_type, &new, |group| rows_of(group).is_none());

        let mut superseded = 0;
        let groups = self.rules.groups.iter().zip(&mut self.rows);
        for (group, rows) in groups.filter(|it| it.0.node_type == write.node_type) {
            let Some((_, x)) = rows_of(group) else { continue };
            for (at, (&(node, _), row)) in
                nodes.iter().zip(row_hashes(x, group.row_bytes)).enumerate()
            {
                if epoch == Self::IMPORT {
                    rows.bars.raise(node, given_at(at));
                } else if !rows.bars.admit(node, (given_at(at), true), arrival) {
                    superseded += 1;
                    continue;
                }
                rows.versions.push(Version {
                    node,
                    time: given_at(at).max(arrival),
                    row,
                    is_blank: false,
                });
            }
        }
        superseded
    }

    /// Those that were given no time become known at the time `undated`.
    fn add_edges(
        &mut self,
        write: &WriteEdges,
        (epoch, undated): (u64, i64),
        remove: &[WriteRemovals],
    ) {
        let arrival = self.clock();
        let place = self.place_of(&write.key);
        let (merge, table) = (self.rules.relations[place].merge, &mut self.edges[place]);
        let [sources, targets] =
            [0, 2].map(|end| &self.nodes[self.rules.type_named(write.key[end])].numbers);
        let ends = write.src.par_iter().zip(&write.dst).with_min_len(CHUNK);
        let ends: Vec<_> = ends.map(|(src, dst)| [sources[src], targets[dst]]).collect();

        let attr_bytes = write.attr.len().checked_div(ends.len()).unwrap_or(0);
        let known_at = |at: usize| write.time.get(at).map(|&time| time.max(arrival));
        let mut order = Vec::from_iter(0..ends.len());
        order.sort_by_key(|&at| known_at(at));
        for at in order {
            let new = table.ends.len() as u32;
            let edge = if merge { *table.joined.entry(ends[at]).or_insert(new) } else { new };
            // An imported edge stays in every read when it is written again.
            let was_imported = edge != new && !table.dates.contains_key(&edge);
            if write.time.is_empty() && epoch > Self::IMPORT && !was_imported {
                let date = write.known_at.get(at).map_or(undated, |&it| it.max(arrival));
                table.dates.entry(edge).or_default().push((date, self.dated, epoch));
                self.dated += 1;
            }
            if edge != new {
                continue;
            }
            let own = remove.iter().filter(|it| it.key == write.key);
            let own = own.flat_map(|it| it.src.iter().zip(&it.dst).zip(&it.known_at));
            let own = own.filter(|it| it.0 == (&write.src[at], &write.dst[at])).map(|it| *it.1);
            let taking = own.filter(|&it| write.given().get(at).copied().unwrap_or(undated) < it);
            table.stillborn.extend(taking.min().map(|it| (edge, it.max(arrival))));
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
