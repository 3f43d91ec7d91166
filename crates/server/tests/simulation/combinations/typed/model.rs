//! A graph with types and groups, kept in the plainest way that its documents allow.

use std::collections::BTreeMap;

use shoal_protocol::proto::{Edges, WriteRequest};
use shoal_types::{Group, Relation, Repeats, TableId, Time};

use super::super::model::{Entry, Graph};

/// A node's type and its id.
type Key = (TableId, i64);
/// A row, and the time from which it holds.
type Version = (Time, Vec<u8>);

#[derive(Clone)]
pub struct Typed {
    /// It has the schema and the clock, and no nodes.
    pub base: Graph,
    pub nodes: BTreeMap<Key, Node>,
}

#[derive(Clone)]
pub struct Node {
    pub created: Time,
    /// The time of its latest row or edge.
    pub active: Time,
    /// For each group in which it has been given a row, the latest `row_time` and every version, oldest first.
    pub groups: BTreeMap<TableId, (Time, Vec<Version>)>,
    pub lists: BTreeMap<TableId, Vec<Entry>>,
}

impl Node {
    pub fn new(created: Time) -> Self {
        Self { created, active: created, groups: BTreeMap::new(), lists: BTreeMap::new() }
    }

    /// Its row in a group as of a time.
    pub fn row(&self, group: &Group, time: Time, row_step: Time) -> Vec<u8> {
        let Some((_, versions)) = self.groups.get(&group.table) else {
            return vec![0; group.row_bytes()];
        };
        versions
            [versions.iter().rposition(|it| it.0 <= time - time.rem_euclid(row_step)).unwrap_or(0)]
        .1
        .clone()
    }
}

impl Typed {
    /// The graph after a write, or why the write must be refused.
    pub fn after(&self, write: &WriteRequest) -> Result<Self, &'static str> {
        let (schema, clock, mut next) = (&self.base.schema, self.base.clock, self.clone());
        let ends = Vec::from_iter(write.edges.iter().flat_map(|it| self.ends(it)));
        let first_edge = |key| ends.iter().filter(|it| it.0 == key).filter_map(|it| it.1).min();
        let last_edge = ends.iter().filter_map(|it| it.1).max();
        let of_rows = write.nodes.iter().flat_map(|it| &it.row_time).copied();
        let undated = last_edge.unwrap_or(of_rows.fold(clock, Time::max));
        next.base.superseded = 0;
        for nodes in &write.nodes {
            let own = schema.type_named(&nodes.r#type).unwrap();
            for (at, &id) in nodes.ids.iter().enumerate() {
                let (key, given) = ((own.table, id), nodes.row_time.get(at).copied());
                let is_new = !self.nodes.contains_key(&key);
                let first_edge = first_edge(key).filter(|_| is_new);
                let time = given.map_or(undated, |it| it.max(clock));
                let created = first_edge.map_or(time, |edge| edge.min(time));
                if given.is_some() && created < time {
                    return Err("an edge is earlier than the first row of its end");
                }
                let (node, is_kept) = (
                    next.nodes.entry(key).or_insert(Node::new(created)),
                    write.keep_rows && !is_new,
                );
                node.active = node.active.max(time);
                for features in &nodes.features {
                    let group =
                        own.group_named(&features.name).map_err(|_| "there is no such group")?;
                    let width = group.row_bytes();
                    if is_kept {
                        continue;
                    }
                    // A new node begins with its row, even if that holds from a later time.
                    let row = features.rows[at * width..][..width].to_vec();
                    let first = if is_new { row.clone() } else { vec![0; width] };
                    let first = Vec::from_iter(
                        (!is_new || created < time).then_some((node.created, first)),
                    );
                    let (latest, versions) =
                        node.groups.entry(group.table).or_insert((Time::MIN, first));
                    if given.unwrap_or(time) < *latest {
                        next.base.superseded += 1;
                        continue;
                    }
                    *latest = given.unwrap_or(time);
                    versions.push((time, row));
                }
            }
        }
        for &(key, known_at) in &ends {
            if !write.create_missing && !next.nodes.contains_key(&key) {
                return Err("an end of an edge does not exist");
            }
            let node =
                next.nodes.entry(key).or_insert(Node::new(first_edge(key).unwrap_or(undated)));
            node.active = node.active.max(known_at.unwrap_or(Time::MAX));
        }
        write.edges.iter().for_each(|edges| next.add_edges(edges));
        let times = write
            .edges
            .iter()
            .flat_map(|it| &it.time)
            .chain(write.nodes.iter().flat_map(|it| &it.row_time));
        next.move_clock(times.copied().fold(Time::MIN, Time::max));
        Ok(next)
    }

    fn relation(&self, edges: &Edges) -> &Relation {
        self.base
            .schema
            .relation_named((&edges.src_type, &edges.relation, &edges.dst_type))
            .unwrap()
    }

    /// Both ends of each edge, with when the edge becomes known.
    fn ends(&self, edges: &Edges) -> Vec<(Key, Option<Time>)> {
        let Relation { source, target, .. } = *self.relation(edges);
        let both = |at: usize| {
            let known_at = edges.time.get(at).map(|&time| time.max(self.base.clock));
            [((source, edges.src[at]), known_at), ((target, edges.dst[at]), known_at)]
        };
        (0..edges.src.len()).flat_map(both).collect()
    }

    fn add_edges(&mut self, edges: &Edges) {
        let relation = self.relation(edges).clone();
        let (reverse, bytes) =
            (self.base.schema.reverse_of(relation.table).map(|it| it.table), relation.attr_bytes());
        for (at, ends) in self.ends(edges).chunks(2).enumerate() {
            let [(src, known_at), (dst, _)] = *ends else { unreachable!() };
            for (table, end, (_, neighbor)) in
                [(Some(relation.table), dst, src), (reverse, src, dst)]
            {
                let Some(table) = table else { continue };
                let list = self.nodes.get_mut(&end).unwrap().lists.entry(table).or_default();
                if relation.repeats == Repeats::Keep
                    || list.iter().all(|it| it.neighbor != neighbor)
                {
                    let (time, e_id) = (edges.time.get(at).copied(), edges.e_id.get(at).copied());
                    let attrs = edges.edge_attr[at * bytes..][..bytes].to_vec();
                    list.push(Entry { neighbor, time, known_at, attrs, e_id });
                    list.sort_by_key(|entry| entry.known_at);
                }
            }
        }
    }

    pub fn move_clock(&mut self, to: Time) {
        self.base.move_clock(to);
        if self.base.schema.drops_idle() {
            self.nodes.retain(|_, node| node.active >= self.base.horizon());
        }
    }

    /// A node's list in a relation, without the edges that have left its window.
    pub fn list(&self, node: &Node, relation: &Relation) -> Vec<Entry> {
        let horizon =
            relation.window.map_or(self.base.horizon(), |window| self.base.clock - window);
        let list = node.lists.get(&relation.table).into_iter().flatten();
        list.filter(|entry| entry.known_at.is_none_or(|time| time >= horizon)).cloned().collect()
    }
}
