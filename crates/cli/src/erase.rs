//! `shoal erase`: destroys nodes in every epoch.

use std::io::BufRead;

use anyhow::{Context, Result, anyhow};
use shoal_client::{Call, Client, Options};

use crate::cluster::{Cluster, GraphName};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: Cluster,
    #[command(flatten)]
    graph: GraphName,
    /// The type of the nodes, if the graph has types.
    #[arg(long, value_name = "TYPE")]
    node_type: Option<String>,
    /// How long to wait for the servers. They go on erasing after that.
    #[arg(long, value_name = "TIME", default_value = "10m")]
    timeout: humantime::Duration,
    /// The ids of the nodes. With `-`, they are read from standard input, one on each line.
    #[arg(required = true, value_name = "ID")]
    ids: Vec<String>,
}

pub fn run(Args { cluster, graph, node_type, timeout, mut ids }: Args) -> Result<()> {
    if ids == ["-"] {
        ids = std::io::stdin().lock().lines().collect::<Result<_, _>>()?;
        ids.retain(|line| !line.is_empty());
    }
    let client =
        Client::connect(&cluster.addresses, Options { graph: graph.name(), ..Options::default() })?;
    let (name, call) = (node_type.unwrap_or_default(), Call::default());
    let nodes =
        client.schema().type_named(&name).map_err(|why| anyhow!("{why}: see --node-type"))?;
    let ids: Vec<i64> = if nodes.names.is_some() {
        let names = client.table(nodes.table)?.connect_to_names(&call)?;
        names.catch_up(&call)?;
        names
            .ids(&Vec::from_iter(ids.iter().map(String::as_str)), &call)?
            .into_iter()
            .flatten()
            .collect()
    } else {
        let parse =
            |id: &String| id.trim().parse().with_context(|| format!("{id:?} is not an integer id"));
        ids.iter().map(parse).collect::<Result<_>>()?
    };
    let erasure = client.erase(&name, &ids, &Call { timeout: Some(*timeout), ..call })?;
    println!("No running server has these nodes any more.");
    for address in erasure.away {
        println!("{address} is away, and will erase them before it answers again.");
    }
    Ok(())
}
