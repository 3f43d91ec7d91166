//! Batches with types at any epoch, as of any time.

use std::borrow::Cow;
use std::ops::Range;

use rustc_hash::FxHashMap;

use super::history::{EdgeTable, Extent};
use super::{Digests, Edges, Group, History, Key, Nodes, Relation, Rules};
use crate::draw::{existing_positions, weight, weighted_positions};
use crate::lists::{Entry, Lists};
use crate::timed::Refused;
use crate::{RowHash, positions, row_hashes, salt, subgraph_seed};

/// A missing seed is the node with this number plus its place among the seeds.
const MISSING: u32 = 0xFF00_0000;

/// A batch that was asked for. The fields without a comment are as in [`timed::Request`](crate::timed::Request).
#[derive(Clone, Debug, Default)]
#[allow(missing_docs, reason = "the type's comment says where they are described")]
pub struct Request<'a> {
    /// The type and the id of each seed.
    pub seeds: Vec<(&'a str, i64)>,
    /// The relations that are sampled, each with a fanout for each hop.
    pub fanouts: Vec<(Key<'a>, Vec<i32>)>,
    /// The groups to fetch, by their places in the [`Rules`].
    pub groups: Vec<usize>,
    /// Whether the batch has every edge among its nodes, in place of those that were sampled.
    pub induced: bool,
    /// If the draws are by weight, the place of that among the attributes of every sampled relation.
    pub weight: Option<usize>,
    pub seed: u64,
    pub input_time: &'a [i64],
    pub just_before: bool,
    /// If the seeds are the ends of pairs, how many pairs there are. Both ends' subgraphs have their pair's number.
    pub pairs: Option<usize>,
    /// Whether a seed that does not exist gets zeros and no neighbors.
    pub zeros_for_missing: bool,
    pub time_window: Option<i64>,
    pub last: bool,
    pub disjoint: bool,
}

/// What a request gives.
#[derive(Clone, Debug)]
pub struct Batch {
    /// For each type in the [`Rules`], the ids of its nodes.
    pub n_id: Vec<Vec<i64>>,
    /// For each group that was asked for, the hashes of those nodes' rows.
    pub rows: Vec<Vec<RowHash>>,
    /// How many edges it has, in all relations.
    pub edges: usize,
    /// The digests of the whole batch.
    pub digests: Digests,
}

/// A relation or its reverse.
struct Direction {
    names: [String; 3],
    /// The place of the relation in the rules, and which end of its edges is the neighbor.
    relation: usize,
    neighbor: usize,
    /// The types of the neighbors, and of the nodes that have the lists.
    source: usize,
    target: usize,
    /// The numbers of each node's edges.
    lists: Lists,
    /// Whether an epoch has the start of each list, as it does without feeds.
    only_appends: bool,
}

/// A [`History`] arranged by node.
pub struct Oracle {
    history: History,
    /// In order of their names.
    directions: Vec<Direction>,
    /// For each group, the numbers of each node's row versions, ascending.
    versions: Vec<Lists>,
}

/// A batch's nodes of one type. Each is a pair of a subgraph and a node of the graph.
#[derive(Clone, Default)]
struct Reached {
    nodes: Vec<(usize, u32)>,
    places: FxHashMap<(usize, u32), i64>,
    counts: Vec<usize>,
    frontier: Range<usize>,
}

/// A batch's edges in one direction.
#[derive(Clone, Default)]
struct Taken {
    neighbors: Vec<i64>,
    drawers: Vec<i64>,
    edges: Vec<usize>,
    counts: Vec<usize>,
}

impl Oracle {
    /// Sorts every list, on all cores.
    pub fn new(history: History) -> Self {
        let relations = history.rules.relations.iter().enumerate();
        let sides = relations
            .flat_map(|(at, it)| (0..2 - usize::from(it.directed)).map(move |end| (at, end)));
        let mut directions =
            Vec::from_iter(sides.map(|(at, end)| Direction::new(&history, at, end)));
        directions.sort_by(|a, b| a.names.cmp(&b.names));
        let versions = history.rules.groups.iter().zip(&history.rows).map(|(group, rows)| {
            let nodes = history.nodes[history.rules.type_named(group.node_type)].ids.len();
            let entry = |at: u64, entries: &mut Vec<Entry>| {
                entries.push(Entry { node: rows.versions[at as usize].node, value: at as u32 });
            };
            Lists::new(nodes, rows.versions.len() as u64, entry, |at| {
                (rows.versions[at as usize].time, at)
            })
        });
        Self { versions: versions.collect(), directions, history }
    }

    /// What the graph is made of.
    pub fn rules(&self) -> &Rules {
        &self.history.rules
    }

    /// Whether a node had been created by that epoch, and by that time if there is one.
    pub fn exists(&self, epoch: u64, node_type: &str, id: i64, time: Option<i64>) -> bool {
        self.find(self.history.at(epoch), self.rules().type_named(node_type), id, time).is_some()
    }

    /// Whether a request reaches below a horizon that the graph has at an epoch.
    fn has_expired(&self, extent: &Extent, request: &Request) -> bool {
        let Some(first) = (0..request.seeds.len()).filter_map(|it| request.time_of(it)).min()
        else {
            return false;
        };
        let is_sampled = |it: &&Direction| request.fanouts_of(it).iter().any(|&it| it != 0);
        let mut sampled = self.directions.iter().filter(is_sampled);
        first < self.horizon(extent, self.rules().relations.len())
            || sampled.any(|it| request.earliest(first) < self.horizon(extent, it.relation))
    }

    fn horizon(&self, extent: &Extent, relation: usize) -> i64 {
        self.history.eras.horizon(relation, extent.epoch, extent.clock)
    }

    /// The batch that a request gives at `epoch`.
    pub fn sample(&self, epoch: u64, request: &Request) -> Result<Batch, Refused> {
        let (rules, extent) = (self.rules(), &Extent { epoch, ..self.history.at(epoch).clone() });
        let is_held =
            |&group: &usize| rules.groups.get(group).is_some_and(|it| it.epochs.contains(&epoch));
        if self.has_expired(extent, request) {
            return Err(Refused::TimeExpired);
        } else if !request.groups.iter().all(is_held) {
            return Err(Refused::NoSuchGroup);
        }
        let mut reached = vec![Reached::default(); rules.types.len()];
        for (at, &(node_type, id)) in request.seeds.iter().enumerate() {
            let (node_type, time) = (rules.type_named(node_type), request.input_time.get(at));
            let stand_in = request.zeros_for_missing.then_some(MISSING + at as u32);
            let node = self.find(extent, node_type, id, time.copied()).or(stand_in);
            let subgraph = if request.is_disjoint() { at } else { 0 };
            reached[node_type].place_of((subgraph, node.ok_or(Refused::UnknownNode(id))?));
        }
        reached.iter_mut().for_each(Reached::end_hop);

        let mut taken = vec![Taken::default(); self.directions.len()];
        for hop in 0..request.fanouts.first().map_or(0, |it| it.1.len()) {
            for (direction, taken) in self.directions.iter().zip(&mut taken) {
                let fanout = request.fanouts_of(direction).get(hop).copied().unwrap_or(0);
                let picks =
                    self.draw(extent, request, direction, fanout, &reached[direction.target]);
                let ends = &self.edges(direction).ends;
                let ends = Vec::from_iter(picks.iter().map(|it| ends[it.1][direction.neighbor]));
                taken.counts.push(picks.len());
                for ((drawer, edge), end) in picks.into_iter().zip(ends) {
                    let subgraph = reached[direction.target].nodes[drawer].0;
                    taken.push(reached[direction.source].place_of((subgraph, end)), drawer, edge);
                }
            }
            reached.iter_mut().for_each(Reached::end_hop);
        }
        if request.induced {
            taken = self.directions.iter().map(|it| self.among(extent, it, &reached)).collect();
        }
        Ok(self.batch(extent, request, &reached, &taken))
    }

    /// The edges that a frontier draws in one direction, each with the place of the node that drew it.
    fn draw(
        &self,
        extent: &Extent,
        request: &Request,
        direction: &Direction,
        fanout: i32,
        drawers: &Reached,
    ) -> Vec<(usize, usize)> {
        let (mut picks, mut drawn, own_salt) = (Vec::new(), Vec::new(), salt(&direction.key()));
        let [sources, targets] =
            [direction.source, direction.target].map(|it| &self.history.nodes[it]);
        let node_at = |at: usize| Some(drawers.nodes.get(at)?.1).filter(|&it| it < MISSING);
        for drawer in drawers.frontier.clone().filter(|&it| fanout != 0 && node_at(it).is_some()) {
            direction.lists.prefetch(|ahead| node_at(drawer + ahead));
            let (subgraph, node) = drawers.nodes[drawer];
            let time = request.time_of(subgraph);
            let list =
                self.list(extent, direction, node, time.map(|it| (request.earliest(it), it)));
            let (seed, id, degree) = (
                request.seed_of(subgraph) ^ own_salt,
                targets.ids[node as usize],
                list.len() as u64,
            );
            // An edge without a time is in a read if both its ends had been created by then.
            let created_by = time.filter(|_| !self.relation(direction).timed);
            let exists = |position: u64| {
                created_by.is_none_or(|time| {
                    let ends = self.edges(direction).ends[list[position as usize] as usize];
                    sources
                        .created(ends[direction.neighbor], extent.epoch)
                        .max(targets.created(node, extent.epoch))
                        <= time
                })
            };
            if let Some(place) = request.weight {
                let of_edge =
                    |&edge: &_| weight(self.edges(direction).attr_of(edge as usize), place);
                drawn = weighted_positions(seed, id, list.iter().map(of_edge), fanout, exists);
            } else if created_by.is_some() {
                existing_positions(seed, id, degree, fanout, exists, &mut drawn);
            } else if request.last {
                drawn = (degree.saturating_sub(fanout as u64)..degree).collect();
            } else {
                positions(seed, id, degree, fanout, &mut drawn);
            }
            picks.extend(drawn.iter().map(|&position| (drawer, list[position as usize] as usize)));
        }
        picks
    }

    /// Every edge in one direction among the nodes of a batch.
    fn among(&self, extent: &Extent, direction: &Direction, reached: &[Reached]) -> Taken {
        let mut taken = Taken::default();
        for (drawer, &(_, node)) in reached[direction.target].nodes.iter().enumerate() {
            for &edge in self.list(extent, direction, node, None).iter() {
                let end = self.edges(direction).ends[edge as usize][direction.neighbor];
                if let Some(&neighbor) = reached[direction.source].places.get(&(0, end)) {
                    taken.push(neighbor, drawer, edge as usize);
                }
            }
        }
        taken
    }

    fn batch(
        &self,
        extent: &Extent,
        request: &Request,
        reached: &[Reached],
        taken: &[Taken],
    ) -> Batch {
        let (rules, mut digests) = (self.rules(), Digests::default());
        let (mut all_ids, mut all_rows) = (Vec::new(), Vec::new());
        for ((name, table), Reached { nodes, counts, .. }) in
            rules.types.iter().zip(&self.history.nodes).zip(reached)
        {
            let id_of = |node: u32| match node.checked_sub(MISSING) {
                Some(seed) => request.seeds[seed as usize].1,
                None => table.ids[node as usize],
            };
            let n_id = Vec::from_iter(nodes.iter().map(|it| id_of(it.1)));
            let number = |subgraph| request.pairs.map_or(subgraph, |it| subgraph % it) as i64;
            let subgraphs = nodes.iter().filter(|_| request.is_disjoint()).map(|it| number(it.0));
            let batch = &Vec::from_iter(subgraphs);
            digests.add_nodes(name, Nodes { n_id: &n_id, batch, num_sampled_nodes: counts });
            all_ids.push(n_id);
        }
        for (direction, Taken { neighbors, drawers, edges, counts }) in
            self.directions.iter().zip(taken)
        {
            let table = self.edges(direction);
            let column =
                |of: &[i64]| Vec::from_iter(edges.iter().filter_map(|&it| of.get(it).copied()));
            let edges = Edges {
                edge_index: &[&neighbors[..], drawers].concat(),
                num_sampled_edges: counts,
                time: &column(&table.time),
                attr: &Vec::from_iter(edges.iter().flat_map(|&it| table.attr_of(it)).copied()),
                e_id: &column(&table.e_id),
            };
            digests.add_edges(direction.key(), edges);
        }
        for &group in &request.groups {
            let Group { node_type, name, row_bytes, .. } = rules.groups[group];
            let place = rules.type_named(node_type);
            let zeros = row_hashes(&vec![0; row_bytes], row_bytes)[0];
            let row = |(at, &(subgraph, node)): (usize, &(usize, u32))| {
                if node >= MISSING {
                    return zeros;
                }
                let (time, created) = (
                    request.time_of(subgraph),
                    self.history.nodes[place].created(node, extent.epoch),
                );
                // A neighbor has zeros before it is created.
                match at >= reached[place].counts[0] && time.is_some_and(|it| it < created) {
                    true => zeros,
                    false => self.row(extent, group, node, time),
                }
            };
            let rows = Vec::from_iter(reached[place].nodes.iter().enumerate().map(row));
            digests.add_hashes([node_type, name], &all_ids[place], &rows);
            all_rows.push(rows);
        }
        Batch {
            n_id: all_ids,
            rows: all_rows,
            edges: taken.iter().map(|it| it.edges.len()).sum(),
            digests,
        }
    }

    /// As [`Self::list_with_removed`], without the edges that have been removed by the later time.
    fn list<'a>(
        &self,
        extent: &Extent,
        direction: &'a Direction,
        node: u32,
        between: Option<(i64, i64)>,
    ) -> Cow<'a, [u32]> {
        let (list, table) =
            (self.list_with_removed(extent, direction, node, between), self.edges(direction));
        if table.removals.is_empty() {
            return list;
        }
        let (key, time) = (self.relation(direction).key, between.map_or(i64::MAX, |it| it.1));
        let ids = [0, 2].map(|end| &self.history.nodes[self.rules().type_named(key[end])].ids);
        let is_left = |&edge: &u32| {
            let ends = [0, 1].map(|end| ids[end][table.ends[edge as usize][end] as usize]);
            let date = || table.date(edge, extent.epoch).map_or(i64::MIN, |it| it.0);
            let known_at = table.known_at.get(edge as usize).copied().unwrap_or_else(date);
            !table.removals.hide((edge, ends, known_at), extent.epoch, time)
                && table.stillborn.get(&edge).is_none_or(|&it| time < it)
        };
        list.iter().copied().filter(is_left).collect()
    }

    /// A node's edges at an epoch that became known between two times, or else that are in the window.
    fn list_with_removed<'a>(
        &self,
        extent: &Extent,
        direction: &'a Direction,
        node: u32,
        between: Option<(i64, i64)>,
    ) -> Cow<'a, [u32]> {
        let (relation, mut list) = (self.relation(direction), direction.lists.of(node));
        if relation.timed {
            let (earliest, latest) =
                between.unwrap_or((self.horizon(extent, direction.relation), i64::MAX));
            let known_at = |edge: &u32| self.edges(direction).known_at[*edge as usize];
            list = &list[..list.partition_point(|edge| known_at(edge) <= latest)];
            list = &list[list.partition_point(|edge| known_at(edge) < earliest)..];
        }
        let is_held = |edge: &u32| *edge < extent.edges[direction.relation];
        if let Some((_, latest)) = between.filter(|_| !relation.timed) {
            let dated = |edge| (self.edges(direction).date(edge, extent.epoch), edge);
            let mut known = Vec::from_iter(list.iter().copied().filter(is_held).map(dated));
            known.retain(|(date, _)| date.is_none_or(|it| it.0 <= latest));
            known.sort_by_key(|it| it.0);
            return known.into_iter().map(|it| it.1).collect();
        }
        match direction.only_appends {
            true => list[..list.partition_point(is_held)].into(),
            false => list.iter().copied().filter(is_held).collect(),
        }
    }

    /// The row that a read as of `time` gets. That is the last one at or before `time` rounded down to the row
    /// step, or the node's first if it has none so early.
    fn row(&self, extent: &Extent, group: usize, node: u32, time: Option<i64>) -> RowHash {
        let (own, all) = (self.versions[group].of(node), &self.history.rows[group].versions);
        let nodes =
            &self.history.nodes[self.rules().type_named(self.rules().groups[group].node_type)];
        let is_held = |&&at: &&u32| {
            let version = all[at as usize];
            at < extent.versions[group]
                && !(version.is_blank && nodes.created(node, extent.epoch) < version.time)
        };
        let known = time.map_or(own.len(), |time| {
            let start = self.history.eras.step_start(time);
            own.partition_point(|&version| all[version as usize].time <= start)
        });
        let version = own[..known].iter().rfind(is_held).or_else(|| own.iter().find(is_held));
        all[*version.expect("the node exists") as usize].row
    }

    fn find(&self, extent: &Extent, node_type: usize, id: i64, time: Option<i64>) -> Option<u32> {
        let table = &self.history.nodes[node_type];
        let node = table.numbers.get(&id).copied().filter(|&node| node < extent.nodes[node_type]);
        node.filter(|&node| time.is_none_or(|time| table.created(node, extent.epoch) <= time))
    }

    fn relation(&self, direction: &Direction) -> &Relation {
        &self.rules().relations[direction.relation]
    }

    fn edges(&self, direction: &Direction) -> &EdgeTable {
        &self.history.edges[direction.relation]
    }
}

impl Direction {
    fn new(history: &History, relation: usize, neighbor: usize) -> Self {
        let [src, name, dst] = history.rules.relations[relation].key;
        let names = match neighbor {
            0 => [src.into(), name.into(), dst.into()],
            _ => [dst.into(), format!("rev_{name}"), src.into()],
        };
        let [source, target] = [0, 2].map(|end| history.rules.type_named(&names[end]));
        let (table, imported) =
            (&history.edges[relation], history.extents[0].edges[relation] as usize);
        let lists = Lists::new(
            history.nodes[target].ids.len(),
            table.ends.len() as u64,
            |edge, entries| {
                entries.push(Entry {
                    node: table.ends[edge as usize][1 - neighbor],
                    value: edge as u32,
                });
            },
            |edge| match edge as usize {
                edge if edge < imported => Ok((
                    table.time.get(edge).copied(),
                    history.nodes[source].ids[table.ends[edge][neighbor] as usize],
                    table.e_id.get(edge),
                    table.attr_of(edge),
                )),
                written => Err((table.known_at.get(written), written)),
            },
        );
        let only_appends = table.known_at.iter().skip(imported).is_sorted();
        Self { names, relation, neighbor, source, target, lists, only_appends }
    }

    fn key(&self) -> Key<'_> {
        self.names.each_ref().map(String::as_str)
    }
}

impl Request<'_> {
    fn is_disjoint(&self) -> bool {
        self.disjoint || !self.input_time.is_empty()
    }

    fn fanouts_of(&self, direction: &Direction) -> &[i32] {
        self.fanouts.iter().find(|it| it.0 == direction.key()).map_or(&[], |it| &it.1)
    }

    /// The latest time that a subgraph may see.
    fn time_of(&self, subgraph: usize) -> Option<i64> {
        self.input_time.get(subgraph).map(|time| time - i64::from(self.just_before))
    }

    fn earliest(&self, time: i64) -> i64 {
        self.time_window.map_or(i64::MIN, |window| time.saturating_sub(window))
    }

    /// The random seed of a subgraph's draws, before a relation's salt goes into it.
    fn seed_of(&self, subgraph: usize) -> u64 {
        let (node_type, id) = self.seeds[subgraph];
        match self.is_disjoint() {
            true => subgraph_seed(self.seed ^ salt(&[node_type]), id, self.time_of(subgraph)),
            false => self.seed,
        }
    }
}

impl Reached {
    fn place_of(&mut self, node: (usize, u32)) -> i64 {
        *self.places.entry(node).or_insert_with(|| {
            self.nodes.push(node);
            self.nodes.len() as i64 - 1
        })
    }

    fn end_hop(&mut self) {
        self.frontier = self.frontier.end..self.nodes.len();
        self.counts.push(self.frontier.len());
    }
}

impl Taken {
    fn push(&mut self, neighbor: i64, drawer: usize, edge: usize) {
        self.neighbors.push(neighbor);
        self.drawers.push(drawer as i64);
        self.edges.push(edge);
    }
}
