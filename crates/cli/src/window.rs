//! `shoal window`: shows and changes how much of its past a graph keeps.

use anyhow::{Context, Result};
use shoal_client::{Call, Client, Options};
use shoal_import::source::Span;
use shoal_types::{RuleChange, format_span, format_time};

use crate::cluster::{Cluster, GraphName};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: Cluster,
    #[command(flatten)]
    graph: GraphName,
    /// From now on, keep the edges that are at most this much older than the clock: a duration such as 180d
    /// or, if its times are plain integers, a number. Edges that have left the window do not come back.
    #[arg(long, value_name = "N")]
    set: Option<Span>,
    /// In a graph with types, change only the window of this relation, as in account,pays,merchant.
    #[arg(long, value_name = "NAMES", requires = "set")]
    edge_type: Option<String>,
    // This allows a change that deletes edges, and gains nothing that could be measured. It is off
    // because a mistyped length would delete them for good. Turn it on to shorten a window. See
    // journal/rule-changes.md.
    /// Allow a shorter window, which deletes the older edges.
    #[arg(long, requires = "set")]
    force: bool,
    /// From the end of the present step on, keep one version of each row for every step of this length.
    #[arg(long, value_name = "N")]
    row_step: Option<Span>,
}

pub fn run(args: Args) -> Result<()> {
    let options = Options { graph: args.graph.name(), ..Options::default() };
    let (client, call) = (Client::connect(&args.cluster.addresses, options)?, Call::default());
    let schema = client.newest_schema(&call)?;
    let unit = schema.timed.context("this graph has no times: import it with --time")?.unit;
    let count = |flag, span: Option<Span>| {
        span.map(|it| it.require_unit(flag, unit)?.in_unit(flag, unit, 1)).transpose()
    };
    let (window, row_step) = (count("--set", args.set)?, count("--row-step", args.row_step)?);
    let tables = match &args.edge_type {
        Some(names) => {
            let names = <[&str; 3]>::try_from(Vec::from_iter(names.split(','))).ok();
            let names =
                names.context("--edge-type takes three names, as in account,pays,merchant")?;
            vec![schema.relation_named(names.into()).map_err(anyhow::Error::msg)?.table]
        }
        None => schema.relations.iter().filter(|it| !it.is_untimed).map(|it| it.table).collect(),
    };
    anyhow::ensure!(window.is_none() || !tables.is_empty(), "no edge of this graph has a time");
    if window.or(row_step).is_some() {
        let windows = tables.into_iter().filter_map(|table| Some((table, window?))).collect();
        client.change_rules(&RuleChange { windows, row_step, may_shorten: args.force }, &call)?;
    }

    let schema = client.known_schema();
    for relation in schema.relations.iter().filter(|it| it.reverse_of.is_none()) {
        let Some(timed) = schema.only(relation.table).and_then(|own| own.timed) else { continue };
        let window = timed.window.map_or("none".into(), |window| format_span(window, unit));
        let (source, name, target) = schema.triple(relation);
        let of = schema.is_typed().then(|| format!(" for {source},{name},{target}"));
        println!("window    {window}{}", crate::text::printable(&of.unwrap_or_default()));
    }
    let steps = schema.row_steps();
    let since =
        (!steps.is_uniform()).then(|| format!(" from {}", format_time(steps.since(), unit)));
    println!("row step  {}{}", format_span(steps.length(), unit), since.unwrap_or_default());
    Ok(())
}
