//! `shoal add-type`: adds a type of node or a relation to a live graph.

mod names;

use anyhow::{Context, Result, anyhow, ensure};
use shoal_client::{Call, Client, Options};
use shoal_import::source::Span;
use shoal_types::names::NameTable;
use shoal_types::{
    Added, Addition, Column, ColumnSet, Dtype, Epoch, NewNodeType, NewRelation, Repeats, Schema,
    Time,
};

use crate::cluster::{Cluster, GraphName};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("what").required(true).args(["node_type", "edge_type"]))]
pub struct Args {
    #[command(flatten)]
    cluster: Cluster,
    #[command(flatten)]
    graph: GraphName,
    #[command(flatten)]
    nodes: NodeArgs,
    #[command(flatten)]
    edges: EdgeArgs,
}

#[derive(clap::Args)]
#[command(next_help_heading = "A type of node")]
#[group(conflicts_with = "EdgeArgs")]
struct NodeArgs {
    /// The name of the new type of node.
    #[arg(long, value_name = "TYPE")]
    node_type: Option<String>,
    /// How many features its group x has. By default it has none.
    #[arg(long, value_name = "N", conflicts_with = "features")]
    dim: Option<u32>,
    /// In place of --dim, a name for each feature. Files are then matched by them.
    #[arg(long, value_name = "COLUMNS", value_delimiter = ',')]
    features: Vec<String>,
    /// The type of the features. The default is float32.
    #[arg(long, value_name = "TYPE")]
    dtype: Option<Dtype>,
    /// Its ids are strings.
    #[arg(long)]
    string_ids: bool,
    /// The most bytes that a string id may have. All types share one limit, which the first sets. The default is 64.
    #[arg(long, value_name = "N", requires = "string_ids",
        value_parser = clap::value_parser!(u32).range(1..=i64::from(NameTable::MAX_WIDTH)))]
    name_bytes: Option<u32>,
    /// Only make the table of string ids, for Python, which then adds the type through its own connection.
    #[arg(long, hide = true, requires = "string_ids")]
    prepare: bool,
    /// The history of that connection's graph, which a swap may have given another name.
    #[arg(long, hide = true, requires = "prepare")]
    history: Option<String>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "A relation")]
struct EdgeArgs {
    /// The three names of the new relation, as in account,uses,device.
    #[arg(long, value_name = "NAMES")]
    edge_type: Option<String>,
    /// A name for each attribute of its edges.
    #[arg(long, value_name = "COLUMNS", value_delimiter = ',')]
    edge_attr: Vec<String>,
    /// Each edge has an id.
    #[arg(long)]
    edge_id: bool,
    /// How far back from the clock its edges are kept, such as 30d. By default, the graph's longest window.
    #[arg(long, value_name = "N")]
    window: Option<Span>,
    /// It gets no reverse.
    #[arg(long)]
    directed: bool,
    /// With `merge`, a second edge between the same two nodes is ignored.
    #[arg(long, value_name = "WHAT", value_parser = ["keep", "merge"])]
    repeats: Option<String>,
    /// The attribute by which its edges can be drawn.
    #[arg(long, value_name = "COLUMN")]
    weight: Option<String>,
}

fn named(names: Vec<String>) -> ColumnSet {
    ColumnSet::of(names.into_iter().map(|name| Column { name, width: 1 }))
}

pub fn run(args: Args) -> Result<()> {
    let is_for_python = args.nodes.prepare;
    add(args).inspect_err(|error| {
        if is_for_python {
            let of_import = error.downcast_ref().map(crate::import::json_of_error);
            println!("{}", of_import.unwrap_or_else(|| crate::import_features::failure(error)));
        }
    })
}

fn add(Args { cluster, graph, nodes, edges }: Args) -> Result<()> {
    let (addresses, call) = (&cluster.addresses, Call::default());
    let graph = match &nodes.history {
        Some(_) => crate::graphs::listed(&crate::graphs::admin(&cluster)?.status()?)
            .find(|it| it.history == nodes.history)
            .map(|it| it.name.clone())
            .ok_or_else(shoal_client::Error::other_history)?,
        None => graph.name(),
    };
    let client =
        Client::connect(addresses, Options { graph: graph.clone(), ..Options::default() })?;
    let schema = client.newest_schema(&call)?;
    let Some(name) = nodes.node_type else {
        let relation = edges.relation(&schema)?;
        let epoch = client.add_edge_type(&relation, &call)?;
        println!("Added the relation {:?} in epoch {epoch}.", relation.key);
        println!("It is sampled only by fanouts that name it.");
        return Ok(());
    };
    let columns = nodes.dim.map_or_else(|| named(nodes.features), ColumnSet::unnamed);
    let new =
        NewNodeType { name, columns, dtype: nodes.dtype.unwrap_or(Dtype::Float32), names: None };
    if nodes.string_ids && schema.names().is_none() {
        // What would be refused anyway must leave no table behind.
        let last = Added { epoch: Epoch(u64::MAX), clock: Time::MIN };
        schema
            .with_addition(&Addition::NodeType(new.clone()), last, Time::MIN)
            .map_err(|it| anyhow!(it))?;
        client.check_additions(&call)?;
        names::import(
            addresses,
            (&graph, &schema),
            nodes.name_bytes.unwrap_or(NameTable::USUAL_WIDTH),
        )?;
    }
    if !nodes.prepare {
        let name_bytes = nodes.string_ids.then(|| nodes.name_bytes.unwrap_or(0));
        let epoch =
            client.add_node_type(&new.name, (&new.columns, new.dtype), name_bytes, &call)?;
        println!("Added the node type {:?} in epoch {epoch}.", new.name);
    }
    Ok(())
}

impl EdgeArgs {
    fn relation(self, schema: &Schema) -> Result<NewRelation> {
        let names = Vec::from_iter(self.edge_type.unwrap_or_default().split(',').map(String::from));
        let key = <[_; 3]>::try_from(names)
            .ok()
            .context("--edge-type takes three names, as in account,uses,device")?;
        ensure!(
            self.window.is_none() || schema.timed.is_some(),
            "this graph has no times, so its relations can have no window"
        );
        let unit = schema.timed.and_then(|it| it.unit);
        Ok(NewRelation {
            key: key.into(),
            attributes: named(self.edge_attr),
            edge_ids: self.edge_id,
            window: self
                .window
                .map(|it| it.require_unit("--window", unit)?.in_unit("--window", unit, 1))
                .transpose()?,
            directed: self.directed,
            repeats: if self.repeats.as_deref() == Some("merge") {
                Repeats::Merge
            } else {
                Repeats::Keep
            },
            weight: self.weight,
        })
    }
}
