//! Checks a request for a batch against the schema, and works out what each hop samples.

use shoal_protocol::Error;
use shoal_protocol::limits::MAX_HOPS;
use shoal_types::{Fanout, Schema, TableId};

use super::times::check_request;
use crate::batch::Subgraphs;
use crate::focus::only;
use crate::typed::TypedSample;

/// A request that fits the graph.
pub struct Plan {
    /// Every relation, in order of its names. Nodes are labelled in this order, so a batch does not depend on that
    /// in which the relations were declared.
    pub relations: Vec<Sampled>,
    pub hops: usize,
    /// The relations that are sampled, whose windows limit how far back the request can go.
    pub reach: Vec<TableId>,
}

/// A relation, as a request samples it.
pub struct Sampled {
    /// The schema as it sees it.
    pub schema: Schema,
    /// The places in the whole schema of itself, of its source and of its target.
    pub place: usize,
    pub source: usize,
    pub target: usize,
    /// What it mixes into the random seed.
    pub salt: u64,
    /// One for each hop.
    pub fanouts: Vec<Fanout>,
    pub by_weight: bool,
    /// Whether even an induced subgraph has none of its edges, since it was added and the request does not name it.
    pub is_left_out: bool,
}

impl Sampled {
    pub fn table(&self) -> TableId {
        self.schema.relation().table
    }
}

impl Plan {
    pub fn new(sample: &TypedSample, schema: &Schema) -> Result<Self, Error> {
        check_tables(sample, schema).map_err(Error::InvalidArgument)?;
        let hops = sample.fanouts.first().map_or(0, |(_, fanouts)| fanouts.len());
        let mut relations = Vec::with_capacity(schema.relations.len());
        for (place, relation) in schema.relations.iter().enumerate() {
            let given = sample.fanouts.iter().find(|it| it.0 == relation.table);
            let fanouts = given.map_or(Ok(vec![Fanout(0); hops]), |it| checked_fanouts(it.1, hops));
            let [source, target] =
                [relation.source, relation.target].map(|it| schema.type_index(it).unwrap_or(0));
            relations.push(Sampled {
                schema: only(schema, relation.table)?,
                place,
                source,
                target,
                by_weight: sample.weight_attr.is_some(),
                is_left_out: relation.added.is_some() && given.is_none(),
                salt: schema.salt(relation),
                fanouts: fanouts.map_err(Error::InvalidArgument)?,
            });
        }
        relations.sort_by_key(|it| schema.triple(&schema.relations[it.place]));
        let is_sampled = |it: &&Sampled| !schema.is_typed() || it.fanouts.iter().any(|it| it.0 > 0);
        let reach = Vec::from_iter(relations.iter().filter(is_sampled).map(Sampled::table));
        if let Some(name) = sample.weight_attr {
            check_weight(name, sample, &reach, schema).map_err(Error::InvalidArgument)?;
        }
        match sample.subgraphs {
            Subgraphs::Shared => check_distinct(sample, schema)?,
            _ if sample.induced => {
                let problem = "an induced subgraph cannot be disjoint, or as of a time";
                return Err(Error::InvalidArgument(problem.into()));
            }
            Subgraphs::Disjoint => {}
            Subgraphs::AsOf(times, rules) => {
                check_request(schema, sample.seed_count(), times, rules, &reach)?
            }
        }
        Ok(Self { relations, hops, reach })
    }

    /// A bound on the nodes of a batch of this many seeds, if no list has more than `most` entries.
    pub fn most_nodes(&self, seeds: usize, most: u32) -> usize {
        let width = |hop: usize| {
            let at_type = |target| {
                let own = self.relations.iter().filter(|it| it.target == target);
                own.map(|it| it.fanouts[hop].0.min(most) as usize).sum::<usize>()
            };
            1 + self.relations.iter().map(|it| at_type(it.target)).max().unwrap_or(0)
        };
        (0..self.hops).map(width).fold(seeds, usize::saturating_mul)
    }
}

fn check_tables(sample: &TypedSample, schema: &Schema) -> Result<(), String> {
    let is_type = |table| schema.node_types.iter().any(|it| it.table == table);
    let seeds = sample.seeds.iter().map(|it| (it.0, is_type(it.0), "type of node"));
    let fanouts =
        sample.fanouts.iter().map(|it| (it.0, schema.relation_of(it.0).is_some(), "relation"));
    let groups =
        sample.groups.iter().map(|&it| (it, schema.group_of(it).is_some(), "group of features"));
    let wrong = seeds.chain(fanouts).chain(groups).find(|it| !it.1);
    wrong.map_or(Ok(()), |(table, _, kind)| {
        Err(format!("table {table} of this graph is not a {kind}"))
    })
}

fn check_weight(
    name: &str,
    sample: &TypedSample,
    sampled: &[TableId],
    schema: &Schema,
) -> Result<(), String> {
    if matches!(sample.subgraphs, Subgraphs::AsOf(_, rules) if rules.last) {
        return Err(
            "temporal_strategy=\"last\" takes the latest edges, so it cannot go with weight_attr"
                .into(),
        );
    }
    sampled.iter().filter_map(|&it| schema.relation_of(it)).try_for_each(|relation| {
        let (edges, or) = match schema.is_typed() {
            true => (format!("the edges {:?}", schema.triple(relation)), ", or leave them out of the fanouts"),
            false => ("the edges".into(), ""),
        };
        match relation.weight.as_ref().map(|it| &it.name) {
            Some(own) if own == name => Ok(()),
            Some(own) => Err(format!("weight_attr is {name:?}, but the weight of {edges} is {own:?}")),
            None => Err(format!("weight_attr is {name:?}, but {edges} have no weight: import them with weight={name:?}{or}")),
        }
    })
}

fn checked_fanouts(fanouts: &[i32], hops: usize) -> Result<Vec<Fanout>, String> {
    if hops > MAX_HOPS {
        return Err(format!("{hops} hops are over the limit of {MAX_HOPS}"));
    } else if fanouts.len() != hops {
        return Err(format!(
            "one relation has {hops} fanouts and another {}: give each as many",
            fanouts.len()
        ));
    }
    let checked = |&fanout| match u32::try_from(fanout) {
        Ok(count) => Ok(Fanout(count)),
        Err(_) if fanout == -1 => Ok(Fanout::ALL),
        Err(_) => Err(format!("{fanout} is not a fanout: give a count, or -1 for every neighbor")),
    };
    fanouts.iter().map(checked).collect()
}

fn check_distinct(sample: &TypedSample, schema: &Schema) -> Result<(), Error> {
    for nodes in schema.node_types.iter() {
        let own = sample.seeds.iter().filter(|it| it.0 == nodes.table);
        let mut sorted = Vec::from_iter(own.flat_map(|it| it.1).copied());
        sorted.sort_unstable();
        if let Some(pair) = sorted.windows(2).find(|pair| pair[0] == pair[1]) {
            let node = if nodes.name.is_empty() { "node" } else { &nodes.name };
            return Err(Error::InvalidArgument(format!(
                "{node} {} is among the seeds more than once: give each once",
                pair[0]
            )));
        }
    }
    Ok(())
}
