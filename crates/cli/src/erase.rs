//! `shoal erase`: destroys nodes in every epoch.

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow};
use shoal_client::{Call, Client, Found, Options};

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
    /// The graph has string ids, and these are the integers that stand for them, as in a batch's n_id.
    #[arg(long)]
    integers: bool,
    /// Return once no read shows the nodes. The servers purge their files within a day.
    // This makes many small erasures cost one purge. It is off because the files still hold the nodes when the command
    // ends. Turn it on if erasures come all day. See journal/erasing.md.
    #[arg(long)]
    no_wait: bool,
    /// How long to wait for the servers. They go on erasing after that.
    #[arg(long, value_name = "TIME", default_value = "10m")]
    timeout: humantime::Duration,
    /// The ids of the nodes. With `-`, they are read from standard input, one on each line.
    #[arg(required = true, value_name = "ID")]
    ids: Vec<String>,
}

pub fn run(
    Args { cluster, graph, node_type, integers, no_wait, timeout, mut ids }: Args,
) -> Result<()> {
    if ids == ["-"] {
        let text = std::io::read_to_string(std::io::stdin()).context("cannot read the ids")?;
        let lines = text.trim_start_matches('\u{feff}').lines();
        ids = lines.filter(|it| !it.trim_ascii().is_empty()).map(String::from).collect();
    }
    let (graph, name) = (graph.name(), node_type.unwrap_or_default());
    let client = Client::connect(
        &cluster.addresses,
        Options { graph: graph.clone(), ..Options::default() },
    )?;
    let call = Call { timeout: Some(*timeout), ..Call::default() };
    let nodes =
        client.schema().type_named(&name).map_err(|why| anyhow!("{why}: see --node-type"))?;
    let are_strings = nodes.names.is_some() && !integers;
    let numbers: Vec<i64> = if are_strings {
        let names = client.table(nodes.table)?.connect_to_names(&call)?;
        names.catch_up(&call)?;
        // An import drops the spaces around an id in a CSV file, but other inputs keep them.
        let found = names.find(&Vec::from_iter(ids.iter().map(String::as_str)), &call)?;
        for (id, _) in ids.iter_mut().zip(found).filter(|it| matches!(it.1, Found::Free(_))) {
            *id = id.trim_ascii().to_owned();
        }
        names.ids_to_be(&Vec::from_iter(ids.iter().map(String::as_str)), &call)?
    } else {
        let parse =
            |id: &String| id.trim().parse().with_context(|| format!("{id:?} is not an integer id"));
        ids.iter().map(parse).collect::<Result<_>>()?
    };
    let erase = if no_wait { Client::hide } else { Client::erase };
    let (erasure, given) =
        (erase(&client, &name, &numbers, &call)?, BTreeMap::from_iter(numbers.iter().zip(&ids)));
    println!("Graph {graph:?} had {} of these {} nodes.", erasure.found, given.len());
    for id in erasure.spared.iter().filter_map(|it| given.get(it)) {
        println!("{id:?} was erased and created anew meanwhile, and its new node was spared.");
    }
    if are_strings && erasure.found == 0 && ids.iter().all(|it| it.parse::<u64>().is_ok()) {
        eprintln!(
            "warning: the ids were taken as strings: add --integers if they are from a batch's n_id"
        );
    }
    match no_wait {
        true => println!(
            "No read shows them from now on, and the servers will purge their files within a day."
        ),
        false => println!("No running server's files hold them."),
    }
    for address in erasure.away {
        println!("{address} is away, and will erase them before it answers again.");
    }
    for folder in erasure.set_aside {
        println!(
            "{folder} has been set aside, and may still have them: delete it if you can do without it."
        );
    }
    Ok(())
}
