//! Sorts the nodes and edges of a write, or of the import, into types, groups and relations.

use shoal_oracle::typed::{Group, Write, WriteEdges, WriteNodes, WriteRemovals};
use shoal_workload::random::derive;
use shoal_workload::{Graph, Version, fill_row};

use super::graph::{MERGING, RELATIONS, added_group, added_to, has_attributes, imported_groups};
use crate::record::{Contents, Import};
use crate::timed::{Columns, TIMELINE};
use crate::typed_ids::{TYPES, id_of, renumbered, type_of};

const ATTR_BYTES: usize = TIMELINE.attr_dim as usize * size_of::<f32>();

/// The import, in pieces. With times, some nodes get new rows on each day.
pub fn imported(import: &Import) -> anyhow::Result<Vec<Write>> {
    let (graph, contents) = (Graph::new(import.graph)?, import.contents()?);
    let data = TIMELINE.edge_data(&graph, 0..import.graph.edges);
    let row_time = vec![0; contents.ids.len()];
    let columns = Columns { time: data.time, attr: data.attr, e_id: data.e_id, row_time };
    let groups = imported_groups(import);
    let mut pieces = vec![sorted(import, &contents, &columns, &groups, false)];
    for day in (0..TIMELINE.days).filter(|_| import.time.is_some()) {
        let rows = TIMELINE.new_rows(&graph, day, &TIMELINE.rewritten_on(&graph, day));
        let ids = rows.ids.iter().map(|&id| renumbered(&graph, id)).collect();
        let contents = Contents { ids, version: day + 1, ..Contents::default() };
        let mut piece = sorted(
            import,
            &contents,
            &Columns { row_time: rows.time, ..Columns::default() },
            &groups,
            false,
        );
        piece.nodes.retain(|nodes| !nodes.features.is_empty());
        pieces.push(piece);
    }
    Ok(pieces)
}

/// A write, whose times are scattered around `time`.
pub fn written(import: &Import, contents: &Contents, time: Option<i64>) -> Write {
    let Contents { src, ids, version, .. } = contents;
    let columns = Columns::new(time.unwrap_or(0), *version, src.len(), ids.len());
    let has_feeds = import.time.is_some_and(|it| it.has_feeds);
    let remove = if import.removals { removals(import, contents, time) } else { Vec::new() };
    Write { remove, ..sorted(import, contents, &columns, &groups_of(import, contents), has_feeds) }
}

/// A write removes what is between the ends of a third of its edges. Half of all ends are a few hot nodes, so that takes the
/// edges of other writers too, whether they came before or are yet to come.
fn removals(import: &Import, contents: &Contents, time: Option<i64>) -> Vec<WriteRemovals> {
    let (has_feeds, version) = (import.time.is_some_and(|it| it.has_feeds), !contents.version);
    let times = Columns::new(time.unwrap_or(0), version, contents.src.len(), 0).time;
    let mut all = Vec::from(RELATIONS.map(|(key, ..)| WriteRemovals { key, ..Default::default() }));
    for at in (0..contents.src.len()).filter(|&at| derive(version, !(at as u64)).is_multiple_of(3))
    {
        let (relation, [src, dst]) = edge(contents, at);
        let (own, merges) = (&mut all[relation], RELATIONS[relation].0[1] == MERGING);
        if !(merges && has_feeds) {
            own.src.push(id_of(src));
            own.dst.push(id_of(dst));
            let is_dated = time.is_some() && !merges && (has_feeds || version % 2 == 0);
            own.known_at.extend(is_dated.then(|| times[at]));
        }
    }
    all.retain(|it| !it.src.is_empty());
    all
}

/// Whether a write has rows of the group that is added and dropped.
pub fn names_added_group(import: &Import, contents: &Contents) -> bool {
    groups_of(import, contents).contains(&added_group(import))
        && contents.ids.iter().any(|&node| TYPES[type_of(node)] == added_to(import))
}

/// The nodes at which a write is sure to store something.
pub fn stored_at(import: &Import, contents: &Contents) -> Vec<i64> {
    let groups = groups_of(import, contents);
    let has_row = |node: &i64| groups.iter().any(|it| it.node_type == TYPES[type_of(*node)]);
    let ends = (0..contents.src.len()).flat_map(|at| {
        let (relation, [src, dst]) = edge(contents, at);
        (!RELATIONS[relation].1).then_some(src).into_iter().chain([dst])
    });
    contents.ids.iter().copied().filter(has_row).chain(ends).collect()
}

/// The groups in which a write gives rows to its nodes.
fn groups_of(import: &Import, contents: &Contents) -> Vec<Group> {
    let groups = imported_groups(import).into_iter().chain([added_group(import)]);
    let chosen = groups.zip([6, 6, 4, 3]).zip(0..);
    chosen
        .filter(|&((_, eighths), at)| derive(!contents.version, at) % 8 < eighths)
        .map(|it| it.0.0)
        .collect()
}

/// The place of an edge's relation, and its ends in that relation's order.
fn edge(contents: &Contents, at: usize) -> (usize, [i64; 2]) {
    let (a, b) = (contents.src[at], contents.dst[at]);
    let fits = |&(relation, ends): &(usize, [i64; 2])| {
        let [src, _, dst] = RELATIONS[relation].0;
        ends.map(|end| TYPES[type_of(end)]) == [src, dst]
    };
    let fitting = Vec::from_iter(
        (0..RELATIONS.len()).flat_map(|it| [(it, [a, b]), (it, [b, a])]).filter(fits),
    );
    fitting[derive(contents.version, !(at as u64)) as usize % fitting.len()]
}

/// Turns random bytes into a weight. A fifth are zero, a few are of any size that is allowed, and the rest are amounts.
fn make_weight(bytes: &mut [u8; 4]) {
    let bits = u32::from_le_bytes(*bytes);
    let weight = match bits % 100 {
        0..20 => 0.0,
        20..22 => f32::from_bits(bits % shoal_types::Weight::LIMIT.to_bits()),
        _ => (bits % 99_991) as f32 / 100.0,
    };
    *bytes = weight.to_le_bytes();
}

/// The edges of relations without times get a `known_at` only if they `need_times`, as in a write to a graph with feeds.
fn sorted(
    import: &Import,
    contents: &Contents,
    columns: &Columns,
    groups: &[Group],
    need_times: bool,
) -> Write {
    let is_timed = import.time.is_some();
    let mut edges =
        Vec::from(RELATIONS.map(|(key, ..)| WriteEdges { key, ..WriteEdges::default() }));
    for at in 0..contents.src.len() {
        let (relation, [src, dst]) = edge(contents, at);
        let ((key, _, has_times), own) = (RELATIONS[relation], &mut edges[relation]);
        own.src.push(id_of(src));
        own.dst.push(id_of(dst));
        own.time.extend((is_timed && has_times).then(|| columns.time[at]));
        own.known_at.extend((need_times && !has_times).then(|| columns.time[at]));
        own.e_id.extend(["pays", "sends"].contains(&key[1]).then(|| columns.e_id[at]));
        if has_attributes(key) {
            own.attr.extend(&columns.attr[at * ATTR_BYTES..][..ATTR_BYTES]);
            own.attr.last_chunk_mut().filter(|_| import.weights).into_iter().for_each(make_weight);
        }
    }
    edges.retain(|it| !it.src.is_empty());

    let nodes = TYPES.into_iter().enumerate().map(|(place, node_type)| {
        let own = contents.ids.iter().zip(&columns.row_time).filter(|it| type_of(*it.0) == place);
        let (nodes, mut row_time): (Vec<i64>, Vec<i64>) = own.unzip();
        row_time.retain(|_| is_timed);
        let rows = |group: &Group| {
            let version = Version(derive(contents.version, shoal_oracle::salt(&[group.name])));
            let mut x = vec![0; nodes.len() * group.row_bytes];
            let each = nodes.iter().zip(x.chunks_exact_mut(group.row_bytes));
            each.for_each(|(&node, row)| fill_row(node, version, row));
            (group.name, x)
        };
        let features = groups.iter().filter(|it| it.node_type == node_type).map(rows).collect();
        WriteNodes { node_type, ids: nodes.into_iter().map(id_of).collect(), features, row_time }
    });
    Write { nodes: nodes.filter(|it| !it.ids.is_empty()).collect(), edges, remove: Vec::new() }
}
