//! The tables that an input becomes. They follow from its columns, before any row has been read.

use std::ops::RangeInclusive;

use shoal_types::names::NameTable;
use shoal_types::{
    Added, ColumnSet, Dtype, Epoch, GraphId, Group, Relation, Repeats, Schema, Timed, Weight,
};

use crate::source::{EdgeColumns, Features, Input, Names, RelationInput, Source};
use crate::{Error, Options, Result};

/// A graph's schema, and which part of the input fills which of its tables.
pub(crate) struct Outline<'a> {
    pub input: Input<'a>,
    /// Its types of node are in the input's order. It lacks what only reading the input can tell.
    pub schema: Schema,
    /// For each relation of the input.
    pub routes: Vec<Route>,
}

/// Where the edges of one relation of the input are listed.
#[derive(Clone, Copy)]
pub(crate) struct Route {
    /// Which types `src` and `dst` have.
    pub ends: [usize; 2],
    /// Which of the schema's relations lists an edge at `dst`.
    pub forward: usize,
    /// Which lists it at `src`, if any. In an undirected graph without types that is the same one.
    pub backward: Option<usize>,
    /// Whether it would be a mistake if the input had every edge in both directions.
    pub refuses_mirroring: bool,
}

impl Route {
    /// The schema's relations that list these edges.
    pub fn lists(self) -> RangeInclusive<usize> {
        self.forward..=self.backward.unwrap_or(self.forward)
    }

    /// The entries that an edge between these nodes makes. Each is a relation of the schema, the node
    /// whose list it is in, and the neighbor.
    #[inline]
    pub fn entries<N: Copy + PartialEq>(
        self,
        src: N,
        dst: N,
    ) -> impl Iterator<Item = (usize, N, N)> {
        let backward = self.backward.filter(|&it| it != self.forward || src != dst);
        std::iter::once((self.forward, dst, src)).chain(backward.map(|it| (it, src, dst)))
    }
}

impl<'a> Outline<'a> {
    pub fn new(input: Input<'a>, partitions: u32, options: &Options) -> Result<Self> {
        let (mut schema, is_typed) =
            (Schema::empty(GraphId::default(), partitions), input.is_typed());
        for of_type in &input.node_types {
            let table = schema.add_node_type(of_type.name);
            let unread = |names: &Names| {
                names.width(0).map(|width| NameTable {
                    digest: 0,
                    width,
                    lacks_erased: names.lacks_erased,
                })
            };
            schema.type_mut(table).names = of_type.nodes.names().map(unread).transpose()?;
            let groups = Vec::from_iter(of_type.sources().flat_map(Source::groups));
            let has_x = groups.iter().any(|it| it.name == Group::DEFAULT && it.row_bytes() > 0);
            let has_dropped_x = !has_x && of_type.nodes.has_dropped_x();
            if has_dropped_x {
                // It is in no epoch, and only makes a default read fail as it does in the original.
                schema.add_group(table, Group::DEFAULT, ColumnSet::default(), Dtype::Float32);
                let x = &mut schema.type_mut(table).groups[0];
                (x.added, x.dropped) = (Some(Epoch::IMPORT), Some(Epoch::IMPORT));
            }
            // Any other graph without types has an `x`, even if that has no columns.
            let is_kept = |(at, it): &(usize, Features)| {
                it.row_bytes() > 0 || (*at == 0 && !is_typed && !has_x && !has_dropped_x)
            };
            for (_, group) in groups.into_iter().enumerate().filter(is_kept) {
                schema.add_group(table, &group.name, group.columns, group.dtype);
            }
        }
        options.time.require_units(&input)?;
        let windows = options.time.windows(&input)?;
        schema.timed = options.time.rules(input.time_unit(), &windows)?;

        let mut routes = Vec::new();
        for (relation, window) in input.relations.iter().zip(windows) {
            let (ends, columns) = (input.ends_of(relation)?, relation.edges.shape().edge_data);
            let [source, target] = ends.map(|at| schema.node_types[at].table);
            let is_directed = relation.options.directed.unwrap_or(options.directed);
            let (forward, repeats) = (schema.relations.len(), repeats_of(relation, options)?);
            let longest = schema.timed.and_then(|timed: Timed| timed.window);
            let table = schema.add_relation(Relation {
                directed: is_directed || is_typed,
                repeats,
                attributes: relation.edges.attributes(),
                weight: weight_of(relation, options)?,
                edge_ids: columns.ids,
                window: window.flatten().filter(|&own| Some(own) != longest),
                is_untimed: schema.timed.is_some() && !columns.time,
                began_with_removals: columns.removed_at,
                added: relation.options.is_added.then_some(Added::TO_THE_ORIGINAL),
                ..Relation::new(source, relation.key[1], target)
            });
            if is_typed && !is_directed {
                schema.add_reverse(table);
            }
            let backward = (!is_directed).then_some(schema.relations.len() - 1);
            let is_chosen = options.may_be_mirrored || relation.options.directed.is_some();
            let refuses_mirroring =
                source == target && !is_directed && repeats == Repeats::Keep && !is_chosen;
            routes.push(Route { ends, forward, backward, refuses_mirroring });
        }
        if let Some(name) = &options.weight
            && input
                .relations
                .iter()
                .all(|it| Weight::among(&it.edges.attributes(), name).is_none())
        {
            return Err(no_weight(name));
        }
        if options.format >= 15 {
            input.name_times(&mut schema);
        }
        schema
            .check()
            .and_then(|()| schema.check_size(Schema::MAX_IMPORTED_BYTES))
            .map_err(|it| Error::input("the graph's tables", it, "Correct the options"))?;
        Ok(Self { input, schema, routes })
    }

    /// Each relation of the input, with its route.
    pub fn relations(&self) -> impl Iterator<Item = (&RelationInput<'a>, Route)> {
        self.input.relations.iter().zip(self.routes.iter().copied())
    }

    /// Which type of node has the lists of one of the schema's relations.
    pub fn target_of(&self, lists: usize) -> usize {
        self.schema.type_index(self.schema.relations[lists].target).expect("the schema was checked")
    }
}

/// A weight that was chosen for all relations is for those that have it.
fn weight_of(relation: &RelationInput<'_>, options: &Options) -> Result<Option<Weight>> {
    let find = |name: &String| Weight::among(&relation.edges.attributes(), name);
    match &relation.options.weight {
        Some(own) if own.is_empty() => Ok(None),
        Some(own) => find(own).map(Some).ok_or_else(|| relation.blame(no_weight(own))),
        None => Ok(options.weight.as_ref().and_then(find)),
    }
}

fn no_weight(name: &str) -> Error {
    let problem = format!("the edges have no attribute {name:?} of one number");
    Error::input("--weight", problem, "Name its column in --edge-attr too")
}

fn repeats_of(relation: &RelationInput<'_>, options: &Options) -> Result<Repeats> {
    let repeats = relation.options.repeats.unwrap_or(options.repeats);
    let EdgeColumns { time, attr_dim, ids, .. } = relation.edges.shape().edge_data;
    if repeats == Repeats::Merge && (time || ids || attr_dim > 0) {
        let problem = "edges with times, attributes or ids differ, and cannot be merged";
        return Err(relation.blame(Error::input("--repeats merge", problem, "Keep the repeats")));
    }
    Ok(repeats)
}
