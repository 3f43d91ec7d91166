//! Draws the types, groups and relations of a graph, and its writes.

use rand::Rng;
use rand::seq::SliceRandom;
use shoal_protocol::proto::{Edges, Features, Nodes, WriteRequest};
use shoal_types::{
    Addition, ColumnSet, Dtype, GraphId, NewNodeType, NewRelation, Relation, Repeats, Schema,
    TableId, Timed,
};

use super::super::draw::Dice;
use super::super::model::Graph;
use super::model::{Node, Typed};

/// Every type has the ids below this.
pub const IDS: i64 = 6;
pub const GROUPS: [&str; 3] = ["x", "codes", "score"];
/// When the imported nodes were created.
const IMPORTED_AT: i64 = -5;

pub fn shape(dice: &mut Dice) -> (ColumnSet, Dtype) {
    (
        ColumnSet::unnamed(dice.pick(&[1, 2])),
        dice.pick(&[Dtype::Float32, Dtype::Float16, Dtype::Int64]),
    )
}

fn schema(dice: &mut Dice) -> Schema {
    let window = dice.pick(&[None, Some(4), Some(10), Some(10)]);
    let (row_step, drop_idle) = (dice.pick(&[1, 1, 2, 5]), window.is_some() && dice.chance(70));
    let timed = Timed { window, row_step, drop_idle, first_clock: IMPORTED_AT, ..Timed::default() };
    let timed = dice.chance(80).then_some(timed);
    let mut schema = Schema { timed, ..Schema::empty(GraphId(7), dice.pick(&[1, 2, 3])) };
    let mut types = Vec::new();
    for name in &["b", "a", "c"][..1 + dice.below(3)] {
        let nodes = schema.add_node_type(name);
        schema.type_mut(nodes).imported_nodes = dice.pick(&[0, 3]);
        for name in &GROUPS[..dice.below(3)] {
            let (columns, dtype) = shape(dice);
            schema.add_group(nodes, name, columns, dtype);
        }
        types.push(nodes);
    }
    for name in &["r", "s", "t"][..1 + dice.below(3)] {
        let is_untimed = timed.is_some() && *name != "r" && dice.chance(40);
        let has_times = timed.is_some() && !is_untimed;
        let forward = schema.add_relation(Relation {
            repeats: if !has_times && dice.chance(50) { Repeats::Merge } else { Repeats::Keep },
            window: dice.pick(&[None, Some(0), Some(3)]).filter(|_| has_times),
            is_untimed,
            ..Relation::new(dice.pick(&types), name, dice.pick(&types))
        });
        let relation = std::sync::Arc::make_mut(&mut schema.relations).last_mut().unwrap();
        if relation.repeats == Repeats::Keep {
            relation.attributes = ColumnSet::unnamed(dice.pick(&[0, 2]));
            relation.edge_ids = dice.chance(50);
        }
        if dice.chance(70) {
            schema.add_reverse(forward);
        }
    }
    schema
}

/// A type or a relation that a schema can be given.
pub fn addition(dice: &mut Dice, schema: &Schema, name: String) -> Addition {
    if dice.chance(40) {
        let (columns, dtype) = shape(dice);
        let columns = if dice.chance(70) { columns } else { ColumnSet::default() };
        return Addition::NodeType(NewNodeType { name, columns, dtype, names: None });
    }
    let count = schema.node_types.len();
    let places = [dice.below(count), dice.pick(&[0, count - 1])];
    let [source, target] = places.map(|at| schema.node_types[at].name.clone());
    let merges = schema.timed.is_none() && dice.chance(50);
    let longest = schema.timed.map(|it| it.window.unwrap_or(10));
    Addition::Relation(NewRelation {
        key: (source, name, target),
        attributes: ColumnSet::unnamed(if merges { 0 } else { dice.pick(&[0, 2]) }),
        edge_ids: !merges && dice.chance(50),
        window: longest.and_then(|it| dice.pick(&[None, Some(1), Some(3), Some(it)])),
        directed: dice.chance(30),
        repeats: if merges { Repeats::Merge } else { Repeats::Keep },
        weight: None,
    })
}

/// A graph that has nodes, and no edges.
pub fn import(dice: &mut Dice) -> Typed {
    let schema = schema(dice);
    let created = schema.timed.map_or(i64::MIN, |_| IMPORTED_AT);
    let mut graph = Typed { base: Graph::empty(schema.clone()), nodes: Default::default() };
    for nodes in schema.node_types.iter() {
        for id in 0..nodes.imported_nodes as i64 {
            let rows = nodes
                .groups
                .iter()
                .map(|it| (it.table, (created, vec![(created, dice.bytes(it.row_bytes()))])));
            graph
                .nodes
                .insert((nodes.table, id), Node { groups: rows.collect(), ..Node::new(created) });
        }
    }
    graph
}

/// A write that is more often valid for `graph` than not.
pub fn write(dice: &mut Dice, graph: &Typed, key: String) -> WriteRequest {
    let (schema, mut nodes, mut edges) = (&graph.base.schema, Vec::new(), Vec::new());
    let mut ends: Vec<(TableId, i64)> = graph.nodes.keys().copied().collect();
    let has_row_times = schema.timed.is_some() && dice.chance(50);
    let mut encoded_for = Vec::new();
    for own in schema.node_types.iter() {
        let mut ids = Vec::from_iter(0..IDS);
        ids.shuffle(&mut dice.0);
        ends.push((own.table, ids[0]));
        ids.truncate(dice.below(3));
        ends.extend(ids.iter().map(|&id| (own.table, id)));
        let mut features = Vec::new();
        for group in &own.groups {
            let is_shadowed = own.group_named(&group.name).is_ok_and(|it| it.table != group.table);
            if !is_shadowed && dice.chance(if group.dropped.is_some() { 2 } else { 60 }) {
                let differs = |it: &shoal_types::Group| {
                    (it.dtype, &it.columns) != (group.dtype, &group.columns)
                };
                if own.groups.iter().any(|it| it.name == group.name && differs(it)) {
                    encoded_for.push(group.table.0);
                }
                features.push(Features {
                    name: group.name.clone(),
                    rows: dice.bytes(ids.len() * group.row_bytes()).into(),
                });
            }
        }
        let row_time =
            ids.iter().filter(|_| has_row_times).map(|_| dice.time(&graph.base)).collect();
        if !ids.is_empty() {
            nodes.push(Nodes {
                r#type: own.name.clone(),
                ids,
                features,
                row_time,
                ..Nodes::default()
            });
        }
    }
    for relation in schema.relations.iter().filter(|it| it.reverse_of.is_none()) {
        let count = dice.below(if relation.is_untimed { 8 } else { 3 });
        // An end of an edge without a time is never idle, so such edges are rare.
        if count == 0 || count > 2 {
            continue;
        }
        let [src, dst] = [relation.source, relation.target].map(|table| {
            let ids = Vec::from_iter(ends.iter().filter(|it| it.0 == table).map(|it| it.1));
            (0..count).map(|_| dice.pick(&ids)).collect()
        });
        let (src_type, name, dst_type) = schema.triple(relation);
        let has_times = schema.timed.is_some() && !relation.is_untimed;
        edges.push(Edges {
            src_type: src_type.into(),
            relation: name.into(),
            dst_type: dst_type.into(),
            src,
            dst,
            time: (0..count).filter(|_| has_times).map(|_| dice.time(&graph.base)).collect(),
            edge_attr: dice.bytes(count * relation.attr_bytes()).into(),
            e_id: (0..count).filter(|_| relation.edge_ids).map(|_| dice.0.random()).collect(),
            known_at: Vec::new(),
            ..Edges::default()
        });
    }
    let (create_missing, keep_rows) = (dice.chance(50), dice.chance(20));
    WriteRequest {
        key,
        nodes,
        edges,
        create_missing,
        keep_rows,
        encoded_for,
        ..WriteRequest::default()
    }
}
