//! The tables of a graph that one ingest writes: some groups of one type of node, and one relation.

use std::ops::Deref;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use shoal_client::{Schema, Timed};
use shoal_import::source::{Columns, Source as _, Tables};
use shoal_types::{Group, NodeType, Relation, is_same_name};

use super::removals::RemovalFields;
use crate::tables;

#[derive(clap::Args)]
#[group(skip)]
#[command(next_help_heading = "Types")]
pub struct Args {
    /// In a graph with types, the type of the nodes.
    #[arg(long, value_name = "TYPE")]
    node_type: Option<String>,
    /// In a graph with types, the relation of the edges, as in account,pays,merchant.
    #[arg(long, value_name = "SRC,NAME,DST")]
    edge_type: Option<String>,
}

/// As a schema, it is a graph that has only those tables.
#[derive(Clone)]
pub struct Target {
    schema: Schema,
    /// The name of the nodes' type. It is `None` if the graph has types, and none was chosen.
    pub node_type: Option<String>,
    /// The same for the edges.
    pub edge_type: Option<[String; 3]>,
    /// Whether the nodes, the edges' `src` and their `dst` have string ids.
    pub strings: [bool; 3],
    /// Whether the edges' `src` and their `dst` are of the nodes' type.
    pub ends_have_rows: [bool; 2],
    /// The graph's rules for times, which hold for the `known_at` of a relation without times too.
    pub graph_times: Option<Timed>,
    /// Set if the edges are to be removed.
    pub removals: Option<RemovalFields>,
    /// See [`Columns::of_any_group`].
    of_any_group: Vec<String>,
    /// See [`Columns::usual_times`].
    usual_times: [Vec<String>; 2],
    /// Whether the nodes' type has a group of features, or has had one.
    has_had_groups: bool,
}

impl Deref for Target {
    type Target = Schema;

    fn deref(&self) -> &Schema {
        &self.schema
    }
}

impl Target {
    /// A hash of the names of these tables. It is 0 for the first group of a graph without types.
    pub fn salt(&self) -> u64 {
        let types = self.node_type.iter().chain(self.edge_type.iter().flatten());
        let groups = self.schema.node_type().groups.iter().map(|group| &group.name);
        let names = types.chain(groups.filter(|name| *name != Group::DEFAULT));
        let names = names.filter(|name| !name.is_empty());
        names.fold(self.removes().into(), |salt, name| {
            xxhash_rust::xxh3::xxh3_64_with_seed(name.as_bytes(), salt)
        })
    }

    /// The tables of the `graph` that the user's options mean.
    pub fn new(graph: &Schema, args: &Args, columns: &Columns) -> Result<Self> {
        let is_plain = !graph.is_typed();
        let node_type = args.node_type.as_deref().or(is_plain.then_some(""));
        let edge_type = args.edge_type.as_deref().or(is_plain.then_some(",,"));
        ensure!(
            node_type.or(edge_type).is_some(),
            "this graph has types: say which the records have with --node-type or --edge-type"
        );
        let nodes =
            node_type.map(|name| graph.type_named(name).map_err(|why| anyhow!(why))).transpose()?;
        let relation = edge_type.map(|names| relation(graph, names)).transpose()?;
        ensure!(
            nodes.is_none() || relation.is_none_or(|it| !it.is_untimed),
            "these edges have no times, so they cannot be sorted with rows: ingest each under its own --name"
        );
        let groups = nodes.map(|it| groups(it, columns)).transpose()?.unwrap_or_default();
        Ok(Self::of(graph, nodes, groups, relation))
    }

    fn of(
        graph: &Schema,
        nodes: Option<&NodeType>,
        groups: Vec<Group>,
        relation: Option<&Relation>,
    ) -> Self {
        let table = relation.map(|it| it.table).or(nodes.map(|it| it.table));
        let mut schema =
            table.and_then(|table| graph.only(table)).expect("the graph has the table");
        let own = nodes.unwrap_or(schema.node_type());
        let ends = [relation.map(|it| it.source), relation.map(|it| it.target)];
        let types = [
            nodes,
            ends[0].and_then(|it| graph.type_of(it)),
            ends[1].and_then(|it| graph.type_of(it)),
        ];
        let names = types.iter().flatten().find_map(|it| it.names);
        let usual_times = [
            nodes.map_or_else(Vec::new, |it| times_of_rows(graph, it, &groups)),
            relation.map_or_else(Vec::new, times_of_edges),
        ];
        schema.node_types = Arc::new(vec![NodeType { groups, names, ..own.clone() }]);
        let all_groups = nodes.iter().flat_map(|it| it.live_groups());
        Self {
            of_any_group: all_groups.flat_map(|it| it.columns.names()).map(str::to_owned).collect(),
            usual_times,
            has_had_groups: nodes.is_some_and(|it| !it.groups.is_empty()),
            schema,
            graph_times: graph.timed,
            removals: None,
            node_type: nodes.map(|it| it.name.clone()),
            edge_type: relation.map(|it| <[&str; 3]>::from(graph.triple(it)).map(str::to_owned)),
            ends_have_rows: ends.map(|end| nodes.is_some_and(|it| Some(it.table) == end)),
            strings: types.map(|it| it.is_some_and(|it| it.names.is_some())),
        }
    }

    /// The same relation, for records that remove its edges. Those have no attributes, and need times only if the user names them.
    pub fn removing(self, columns: &Columns) -> Result<Self> {
        ensure!(self.edge_type.is_some(), "say the type of the edges to remove with --edge-type");
        let removals = RemovalFields::of(&self, &self.usual_times[1], columns);
        let timed = self.timed.filter(|_| columns.time.is_some());
        let schema = Schema { timed, ..self.schema }
            .with_relation(|it| (it.attributes, it.weight) = Default::default());
        Ok(Self { schema, removals: Some(removals), ..self })
    }

    /// Whether the edges are to be removed.
    pub fn removes(&self) -> bool {
        self.removals.is_some()
    }

    /// The groups of features that a row has, side by side.
    pub fn groups(&self) -> &[Group] {
        &self.schema.node_type().groups
    }

    /// The width of such a row.
    pub fn row_bytes(&self) -> usize {
        self.groups().iter().map(Group::row_bytes).sum()
    }

    /// Whether the records of some files are sorted by when they became known.
    pub fn sorts(&self, files: &Tables) -> bool {
        self.timed.is_some() || files.shape().edge_data.known_at
    }

    /// Refuses rows with `unread` columns that are meant as a time or, if no group is written, may be meant as features.
    pub fn check_unread<'a>(&self, unread: impl IntoIterator<Item = &'a str>) -> Result<()> {
        let unread = Vec::from_iter(unread);
        ensure!(
            self.graph_times.is_none() || !unread.iter().any(|it| is_same_name(it, "row_known_at")),
            "row_known_at is not read: say in known_at when a row became known"
        );
        let may_be_lost = self.groups().is_empty() && self.has_had_groups;
        match may_be_lost.then(|| unread.into_iter().next()).flatten() {
            Some(name) => Err(anyhow!(
                "these nodes have no features named \"x\", so {name:?} would not be stored. Name a group with \
                 --group, or add one. To create nodes without features, give only their ids and times"
            )),
            None => Ok(()),
        }
    }

    /// Completes the user's choice of columns with what the graph needs.
    pub fn complete(&self, mut columns: Columns) -> Result<Columns> {
        ensure!(
            columns.time.is_none() || self.timed.is_some(),
            "this {} was imported without --time, so it cannot keep times",
            if self.is_typed() { "relation" } else { "graph" }
        );
        ensure!(
            (columns.edge_attr.is_empty() || self.attr_dim() > 0)
                && (columns.edge_id.is_none() || self.edge_ids()),
            "this graph was imported without --edge-attr or --edge-id, so it cannot keep them"
        );
        if self.timed.is_some() && columns.time.is_none() {
            columns.usual_times = self.usual_times.clone();
        }
        if let Some(timed) = self.graph_times {
            (columns.time_unit, columns.graph_has_times) = (timed.unit, true);
        }
        let has_no_names = self.relation().attributes.named().is_empty();
        if self.attr_dim() > 0 && has_no_names && columns.edge_attr.is_empty() {
            columns.edge_attr.push(tables::EDGE_ATTR.into());
        }
        if self.edge_ids() {
            columns.edge_id.get_or_insert_with(|| tables::EDGE_ID.into());
        }
        let group = |name: &str| self.groups().iter().find(|it| it.name == name);
        for own in &mut columns.groups {
            own.dtype = group(&own.name).map(|it| it.dtype);
            own.of_graph = group(&own.name).map(|it| it.columns.clone());
        }
        let x = group(Group::DEFAULT);
        let features = x.map(|it| it.columns.clone()).unwrap_or_default();
        let of_graph = Some([features, self.relation().attributes.clone()]);
        Ok(Columns {
            dtype: x.map(|it| it.dtype),
            of_graph,
            of_any_group: self.of_any_group.clone(),
            ..columns
        })
    }
}

fn relation<'a>(graph: &'a Schema, names: &str) -> Result<&'a Relation> {
    let names = <[&str; 3]>::try_from(Vec::from_iter(names.split(','))).ok();
    let names = names.context("write --edge-type as three names, such as account,pays,merchant")?;
    let relation = graph.relation_named(names.into()).map_err(|why| anyhow!(why))?;
    match relation.reverse_of.and_then(|forward| graph.relation_of(forward)) {
        Some(forward) => {
            Err(anyhow!("{names:?} is filled by itself: write {:?}", graph.triple(forward)))
        }
        None => Ok(relation),
    }
}

/// The groups that the columns are for. That is `x`, unless the user has named only others.
fn groups(nodes: &NodeType, columns: &Columns) -> Result<Vec<Group>> {
    let has_x = nodes.group_named(Group::DEFAULT).is_ok();
    let wants_x = !columns.features.is_empty() || (columns.groups.is_empty() && has_x);
    let names = wants_x.then_some(Group::DEFAULT).into_iter();
    let names = names.chain(columns.groups.iter().map(|it| it.name.as_str()));
    names.map(|name| nodes.group_named(name).cloned().map_err(|why| anyhow!(why))).collect()
}

/// The names that the times of a relation's edges may have: the one from the import, or that of an export.
fn times_of_edges(relation: &Relation) -> Vec<String> {
    relation.time_column.iter().cloned().chain([tables::TIME.into()]).collect()
}

/// The same for rows of some `groups`. If those were imported without times, the name of any other table's will do.
fn times_of_rows(graph: &Schema, nodes: &NodeType, groups: &[Group]) -> Vec<String> {
    let own = groups.iter().flat_map(|it| &it.time_column).chain(&nodes.time_column);
    let mut names = Vec::from_iter(own.map(String::as_str));
    let (has_own, is_feature) = (!names.is_empty(), |name: &str| {
        nodes.live_groups().flat_map(|it| it.columns.names()).any(|it| is_same_name(it, name))
    });
    let of_others = graph.relations.iter().flat_map(|it| &it.time_column);
    let of_others = of_others.chain(graph.node_types.iter().flat_map(|it| &it.time_column));
    let others = [tables::TIME, "row_time"]
        .into_iter()
        .chain(of_others.filter(|_| !has_own).map(String::as_str));
    names.extend(others.filter(|it| !is_feature(it)));
    names.into_iter().map(str::to_owned).collect()
}
