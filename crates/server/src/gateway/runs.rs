//! Matches a write's lists of edges and of nodes to the graph's tables, and checks their columns.
//!
//! Each list becomes a *run*. A write's edges are numbered through all its runs of edges, and likewise its rows.
//! The fields that name no type are the first run of each kind.

use std::mem::take;
use std::ops::Range;

use bytes::Bytes;
use shoal_graph::EdgeData;
use shoal_protocol::Error;
use shoal_protocol::proto::{Edges, Features, Nodes, WriteRequest};
use shoal_types::{
    Epoch, Group, Node, NodeId, NodeType, Relation, Schema, TableId, Time, TimeUnit, Timed,
};

/// Some of a write's edges, all of one relation.
pub(crate) struct EdgeRun {
    /// The schema as the relation sees it.
    pub schema: Schema,
    /// The relation's reverse, if it has one.
    pub reverse: Option<TableId>,
    pub places: Range<usize>,
    pub data: EdgeData,
}

/// Some of a write's rows, all for nodes of one type.
pub(crate) struct RowRun {
    pub places: Range<usize>,
    /// Each group that is written, with a row for each place. If none is, the type itself is here, with empty rows.
    pub tables: Vec<(TableId, Bytes)>,
    /// The names of its type and its groups, by which a write is recognized whichever tables have them by then.
    pub names: Vec<String>,
}

/// A write's columns, through all its runs.
#[derive(Default)]
pub(super) struct Runs {
    pub edges: Vec<EdgeRun>,
    pub rows: Vec<RowRun>,
    /// The edges' `src`, then their `dst`, then the nodes of the rows.
    pub ids: Vec<Node>,
    /// The placement hints for rows, each with its row's place.
    pub near: Vec<(usize, Node)>,
    /// The same for the edges' `src` and for their `dst`, each with its edge's place.
    pub ends_near: [Vec<(usize, Node)>; 2],
    /// Each row's `row_time`, and when the writer says that it became known. Both have [`Time::MIN`] for none, and
    /// are empty if no row has one.
    pub row_time: Vec<Time>,
    pub row_known: Vec<Time>,
    /// Why the write must be refused, unless it was committed while the graph had other groups.
    pub outdated: Option<String>,
}

impl Runs {
    /// Takes the edges and the nodes out of a request. It fails unless they have exactly the graph's columns.
    pub fn take(request: &mut WriteRequest, schema: &Schema) -> Result<Self, Error> {
        let (edges, nodes) = (all_edges(request), all_nodes(request));
        let (backfill, has_more) = (
            request.backfill,
            request.keep_rows || request.sequence.is_some() || !request.remove.is_empty(),
        );
        if backfill.is_some()
            && (has_more || !edges.is_empty() || nodes.iter().any(|it| it.features.is_empty()))
        {
            return Err(Error::InvalidArgument("a backfill has only rows of its group".into()));
        }
        let mut runs = Self::default();
        let ends = edges.iter().map(|it| it.src.len() + it.dst.len());
        runs.ids.reserve_exact(ends.chain(nodes.iter().map(|it| it.ids.len())).sum());
        let targets = edges.into_iter().map(|edges| runs.add_edges(edges, schema));
        let targets: Vec<_> = targets.collect::<Result<_, _>>().map_err(Error::InvalidArgument)?;
        targets.into_iter().for_each(|(table, dst)| runs.ids.extend(of_type(table, &dst)));
        let added = nodes.into_iter().try_for_each(|nodes| runs.add_nodes(nodes, backfill, schema));
        added.map_err(Error::InvalidArgument)?;
        runs.outdated = runs.outdated.take().or_else(|| reshaped(&request.encoded_for, schema));
        if backfill.is_none() && runs.outdated.is_none() {
            let written = runs.rows.iter().flat_map(|run| &run.tables).map(|it| it.0);
            runs.outdated = ambiguous(written, &request.encoded_for, schema);
        }
        match runs.ids.iter().find(|node| node.id.0 < 0) {
            Some(Node { id, .. }) => Err(Error::InvalidArgument(format!(
                "{id} is not a node's id: ids are never negative"
            ))),
            None => Ok(runs),
        }
    }

    /// Adds the run and its `src`. Returns its `dst` with their type.
    fn add_edges(&mut self, edges: Edges, schema: &Schema) -> Result<(TableId, Vec<i64>), String> {
        let Edges {
            src_type, relation, dst_type, src, dst, time, edge_attr, e_id, known_at, ..
        } = edges;
        let names = (&*src_type, &*relation, &*dst_type);
        let relation = forward_relation(names, schema)?;
        let own = schema.only(relation.table).expect("the relation was found");
        let data = EdgeData { times: time, attrs: edge_attr.into(), ids: e_id, known_at };
        check_edges([src.len(), dst.len()], &data, &own, schema.timed.is_some()).map_err(
            |problem| match schema.is_typed() {
                true => format!(
                    "in the edges of {names:?}: {}",
                    problem.replace("this graph", "this relation")
                ),
                false => problem,
            },
        )?;
        let (first, reverse) =
            (self.ids.len(), schema.reverse_of(relation.table).map(|it| it.table));
        let ends = [
            ("src_near", relation.source, &edges.src_near_type, &edges.src_near),
            ("dst_near", relation.target, &edges.dst_near_type, &edges.dst_near),
        ];
        for (all, (name, own, other, near)) in self.ends_near.iter_mut().zip(ends) {
            check_hints(name, near.len(), src.len())?;
            all.extend(hints(first, near, (own, other), schema)?);
        }
        self.ids.extend(of_type(relation.source, &src));
        self.edges.push(EdgeRun { schema: own, reverse, places: first..self.ids.len(), data });
        Ok((relation.target, dst))
    }

    fn add_nodes(
        &mut self,
        nodes: Nodes,
        backfill: Option<u32>,
        schema: &Schema,
    ) -> Result<(), String> {
        let own = schema.type_named(&nodes.r#type)?;
        check_nodes(&nodes, schema).map_err(|problem| among(own, problem))?;
        let Nodes { ids, features, row_time, row_known_at, near, near_type, .. } = nodes;
        let (mut tables, mut names) = (Vec::new(), vec![own.name.clone()]);
        for Features { name, rows } in features {
            let table = group_for(own, (&name, backfill), ids.len(), &rows).or_else(|problem| {
                let fits = |it: &&Group| it.name == name && has_width(it, ids.len(), &rows);
                let earlier = own.groups.iter().find(fits).ok_or_else(|| problem.clone())?;
                self.outdated.get_or_insert(problem);
                Ok::<_, String>(earlier.table)
            })?;
            if tables.iter().any(|&(other, _)| other == table) {
                return Err(among(own, format!("the features named {name:?} are given twice")));
            }
            tables.push((table, rows));
            names.push(name);
        }
        if tables.is_empty() {
            tables.push((own.table, Bytes::new()));
        }
        let first = self.rows.last().map_or(0, |last| last.places.end);
        let places = first..first + ids.len();
        self.near.extend(hints(first, &near, (own.table, &near_type), schema)?);
        if !(row_time.is_empty() && self.row_time.is_empty()) {
            let known = known_or_own(&row_known_at, &row_time);
            for (all, these) in [(&mut self.row_time, &row_time[..]), (&mut self.row_known, known)]
            {
                all.resize(first, Time::MIN);
                all.extend(these);
                all.resize(places.end, Time::MIN);
            }
        }
        self.ids.extend(of_type(own.table, &ids));
        self.rows.push(RowRun { places, tables, names });
        Ok(())
    }
}

/// The relation of these names, unless it is a reverse.
pub(super) fn forward_relation<'a>(
    names: (&str, &str, &str),
    schema: &'a Schema,
) -> Result<&'a Relation, String> {
    let relation = schema.relation_named(names)?;
    let forward = relation.reverse_of.and_then(|it| schema.relation_of(it));
    forward.map(|it| schema.triple(it)).map_or(Ok(relation), |forward| {
        Err(format!(
            "the edge type {names:?} is a reverse, which is filled by itself: write {forward:?}"
        ))
    })
}

/// Says which of the groups in these tables has been replaced by one of another shape, if any.
fn reshaped(tables: &[u32], schema: &Schema) -> Option<String> {
    schema.groups().filter(|it| tables.contains(&it.1.table.0)).find_map(|(nodes, old)| {
        let new @ Group { name, dtype, columns, .. } = nodes.group_named(&old.name).ok()?;
        ((*dtype, new.digest_of_columns()) != (old.dtype, old.digest_of_columns())).then(|| {
            among(nodes, format!(
                "the features named {name:?} were dropped and added again with another type or other columns: \
                 connect again, and give rows of {} {dtype}", columns.dim()
            ))
        })
    })
}

/// Says which of the `written` groups took the place of one whose rows have the same size and another meaning,
/// unless the writer has said which of the two it means.
fn ambiguous(
    mut written: impl Iterator<Item = TableId>,
    encoded_for: &[u32],
    schema: &Schema,
) -> Option<String> {
    written.find_map(|table| {
        let (nodes, new) = (schema.type_of(table)?, schema.group_of(table)?);
        let namesakes = || nodes.groups.iter().filter(|it| it.name == new.name);
        let is_mistakable = |old: &Group| {
            old.table != new.table
 && old.shown != Some(Group::NOT_YET)
                && old.row_bytes() == new.row_bytes()
                && (old.dtype, old.digest_of_columns()) != (new.dtype, new.digest_of_columns())
        };
        let is_said = || namesakes().any(|it| encoded_for.contains(&it.table.0));
        (!is_said() && namesakes().any(is_mistakable)).then(|| {
            among(nodes, format!(
                "the features named {:?} once had another type or other columns: give rows of {} {}, and say so \
                 with the table {} in encoded_for", new.name, new.columns.dim(), new.dtype, table.0
            ))
        })
    })
}

/// Whether a schema has all of a write's groups, with their widths. If not, a later one may.
pub(super) fn has_features(request: &WriteRequest, schema: &Schema) -> bool {
    let has = |nodes, name, ids: &[i64], rows: &[u8]| {
        let nodes = schema.type_named(nodes).ok();
        nodes.is_none_or(|it| group_for(it, (name, request.backfill), ids.len(), rows).is_ok())
    };
    (request.ids.is_empty()
        || schema.changed() == Epoch::IMPORT
        || has("", Group::DEFAULT, &request.ids, &request.x))
        && request.encoded_for.iter().all(|&it| schema.group_of(TableId(it)).is_some())
        && request.nodes.iter().all(|nodes| {
            nodes.features.iter().all(|it| has(&nodes.r#type, &it.name, &nodes.ids, &it.rows))
        })
}

/// The table of the group of this name, which for a `backfill` is that hidden one, if `rows` are as many of its rows as there are `ids`.
fn group_for(
    nodes: &NodeType,
    (name, backfill): (&str, Option<u32>),
    ids: usize,
    rows: &[u8],
) -> Result<TableId, String> {
    let is_meant = |it: &&Group| it.is_hidden() && Some(it.table.0) == backfill && it.name == name;
    let group = match backfill {
        None => nodes.group_named(name)?,
        Some(_) => (nodes.groups.iter().find(is_meant)).ok_or_else(|| {
            format!("the import of {name:?} has ended, or was dropped or replaced")
        })?,
    };
    if has_width(group, ids, rows) {
        return Ok(group.table);
    }
    let (bytes, dim, dtype) = (rows.len(), group.columns.dim(), group.dtype);
    Err(among(
        nodes,
        format!(
            "{name} has {bytes} bytes for {ids} ids: give each a row of {dim} {dtype:?} features"
        ),
    ))
}

fn has_width(group: &Group, ids: usize, rows: &[u8]) -> bool {
    ids.checked_mul(group.row_bytes()) == Some(rows.len())
}

/// Says which type a problem is about.
fn among(nodes: &NodeType, problem: String) -> String {
    if nodes.name.is_empty() {
        problem
    } else {
        format!("in the nodes of type {:?}: {problem}", nodes.name)
    }
}

/// The table that has the row with which a write creates a node that only an edge names, and the width of that
/// row of zeros. The replicas fill in the type's other groups.
pub(super) fn zero_row(schema: &Schema, nodes: TableId) -> (TableId, usize) {
    let mut groups = schema.type_of(nodes).into_iter().flat_map(|it| it.live_groups());
    groups.find(|it| it.added.is_none()).map_or((nodes, 0), |it| (it.table, it.row_bytes()))
}

/// The run that has the row at `place`.
pub(super) fn run_of(runs: &[RowRun], place: usize) -> &RowRun {
    &runs[runs.partition_point(|run| run.places.end <= place)]
}

/// When some edges or rows became known: at their `own` times, unless the writer has said otherwise.
fn known_or_own<'a>(known: &'a [Time], own: &'a [Time]) -> &'a [Time] {
    if known.is_empty() { own } else { known }
}

fn all_edges(request: &mut WriteRequest) -> Vec<Edges> {
    let plain = Edges {
        src: take(&mut request.src),
        dst: take(&mut request.dst),
        time: take(&mut request.time),
        edge_attr: take(&mut request.edge_attr),
        e_id: take(&mut request.e_id),
        known_at: take(&mut request.known_at),
        src_near: take(&mut request.src_near),
        dst_near: take(&mut request.dst_near),
        ..Edges::default()
    };
    (plain != Edges::default())
        .then_some(plain)
        .into_iter()
        .chain(take(&mut request.edges))
        .collect()
}

fn all_nodes(request: &mut WriteRequest) -> Vec<Nodes> {
    let plain = Nodes {
        ids: take(&mut request.ids),
        row_time: take(&mut request.row_time),
        row_known_at: take(&mut request.row_known_at),
        near: take(&mut request.near),
        ..Nodes::default()
    };
    let is_given = plain != Nodes::default() || !request.x.is_empty();
    let features = vec![Features { name: Group::DEFAULT.into(), rows: take(&mut request.x) }];
    is_given
        .then_some(Nodes { features, ..plain })
        .into_iter()
        .chain(take(&mut request.nodes))
        .collect()
}

fn of_type(table: TableId, ids: &[i64]) -> impl Iterator<Item = Node> {
    ids.iter().map(move |&id| Node { table, id: NodeId(id) })
}

fn check_edges(
    [src, dst]: [usize; 2],
    data: &EdgeData,
    schema: &Schema,
    graph_has_times: bool,
) -> Result<(), String> {
    let count = |has_column: bool| has_column.then_some(src);
    check_column("time", "--time", data.times.len(), count(schema.timed.is_some()))?;
    check_column("e_id", "--edge-id", data.ids.len(), count(schema.edge_ids()))?;
    if !data.attrs.len().is_multiple_of(size_of::<f32>()) {
        return Err("edge_attr must hold whole float32 values".into());
    }
    let floats = (schema.attr_dim() > 0).then(|| src.saturating_mul(schema.attr_dim() as usize));
    check_column("edge_attr", "--edge-attr", data.attrs.len() / size_of::<f32>(), floats)?;
    schema.check_weights(&data.attrs)?;
    if schema.timed.is_some() || data.known_at.is_empty() {
        check_known("known_at", &data.known_at, "time", &data.times)?;
    } else {
        check_column("known_at", "--time", data.known_at.len(), count(graph_has_times))?;
    }
    check_times(data.times.iter().chain(&data.known_at))?;
    // An export has seconds as milliseconds.
    let has_seconds = schema.timed.is_some_and(|it| it.unit == Some(TimeUnit::Seconds));
    if let Some(time) = data.times.iter().find(|it| has_seconds && it.checked_mul(1000).is_none()) {
        return Err(format!("{time} seconds is beyond any date: give a real time"));
    }
    if src != dst {
        return Err(format!("src has {src} ids and dst {dst}: give both ends of each edge"));
    }
    Ok(())
}

fn check_nodes(nodes: &Nodes, schema: &Schema) -> Result<(), String> {
    let Nodes { ids, row_time, row_known_at, near, .. } = nodes;
    if !row_time.is_empty() {
        check_column("row_time", "--time", row_time.len(), schema.timed.map(|_| ids.len()))?;
    }
    check_known("row_known_at", row_known_at, "row_time", row_time)?;
    let is_given = |&&time: &&Time| row_known_at.is_empty() || time != Time::MIN;
    check_times(known_or_own(row_known_at, row_time).iter().filter(is_given))?;
    check_hints("near", near.len(), ids.len())
}

/// The hints in a column, with their places from `first` on. They name nodes of the `own` type, or of an `other`.
fn hints(
    first: usize,
    near: &[i64],
    (own, other): (TableId, &str),
    schema: &Schema,
) -> Result<impl Iterator<Item = (usize, Node)>, String> {
    let table = if other.is_empty() { own } else { schema.type_named(other)?.table };
    Ok((first..).zip(of_type(table, near)).filter(|it| it.1.id.0 >= 0))
}

fn check_hints(name: &str, hints: usize, ids: usize) -> Result<(), String> {
    if hints == 0 || hints == ids {
        return Ok(());
    }
    Err(format!("{name} has {hints} values for {ids} ids: give each one, or -1"))
}

pub(super) fn check_times<'a>(times: impl IntoIterator<Item = &'a Time>) -> Result<(), String> {
    times.into_iter().find(|&&time| !Timed::is_valid(time)).map_or(Ok(()), |time| {
        Err(format!(
            "{time} is not a valid time, and often stands for a missing one: give a real one"
        ))
    })
}

/// Checks an optional column that says when the write's edges or rows became known.
fn check_known(name: &str, known: &[Time], own_name: &str, own: &[Time]) -> Result<(), String> {
    let follows =
        known.len() == own.len() && known.iter().zip(own).all(|(known, own)| own <= known);
    if known.is_empty() || follows {
        return Ok(());
    }
    Err(format!("{name} needs a value for each {own_name}, and none before it"))
}

/// Checks that a write's column has the `wanted` number of values. `wanted` is `None` if the graph was
/// imported without that column.
fn check_column(name: &str, flag: &str, given: usize, wanted: Option<usize>) -> Result<(), String> {
    Err(match wanted {
        _ if given == wanted.unwrap_or(0) => return Ok(()),
        None => format!("this graph was imported without {flag}, so a write cannot have {name}"),
        Some(_) if given == 0 => {
            format!("this graph was imported with {flag}: give each edge its {name}")
        }
        Some(wanted) => format!("{name} has {given} values, and this write needs {wanted}"),
    })
}
