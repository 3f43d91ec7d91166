//! `shoal clock`: shows a graph's clock, and moves it forward after a long gap in the writes.

use anyhow::{Result, bail, ensure};
use shoal_client::{Call, Source, Time, TimeUnit};
use shoal_import::source::parse_timestamp;
use shoal_types::format_time;

use crate::cluster::{Cluster, GraphName};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: Cluster,
    #[command(flatten)]
    graph: GraphName,
    /// Move the clock forward to this time: a number in the graph's unit or, for timestamps, a time such
    /// as 2025-03-01T00:00:00Z or 2025-03-01T09:00:00+09:00. It can never be moved back.
    #[arg(long, value_name = "TIME", allow_hyphen_values = true)]
    move_to: Option<String>,
    // This allows a move that expires every edge, and gains nothing that could be measured. It is
    // off because a mistyped time would empty the graph for good. Turn it on after a gap in the
    // feed that is longer than the window. See journal/time.md.
    /// Move the clock even if every edge then falls out of the graph's window.
    #[arg(long, requires = "move_to")]
    force: bool,
}

pub fn run(args: Args) -> Result<()> {
    let options = shoal_client::Options { graph: args.graph.name(), ..Default::default() };
    let client = shoal_client::Client::connect(&args.cluster.addresses, options)?;
    let (schema, call) = (client.schema(), Call::default());
    let unit = schema.timed.and_then(|timed| timed.unit);
    let mut clock = Source::Live(client.clone()).clock(&call)?;
    if let Some(to) = &args.move_to {
        let to = parse_time(to, unit)?;
        ensure!(
            args.force || schema.horizon(to) <= clock,
            "every edge would leave the window for good, since the clock is at {}. Check the time's \
             unit, and add --force if that is what you want",
            format_time(clock, unit)
        );
        clock = client.move_clock(to, &call)?;
    }
    println!("clock    {}", show(clock, unit));
    if schema.horizon(clock) > Time::MIN {
        println!("horizon  {}", show(schema.horizon(clock), unit));
    }
    Ok(())
}

/// A number in the graph's unit or, if its times are timestamps, a date and time.
pub fn parse_time(text: &str, unit: Option<TimeUnit>) -> Result<Time> {
    match (text.parse(), unit) {
        (Ok(time), _) => Ok(time),
        (Err(_), Some(unit)) => parse_timestamp(text, unit).map_err(anyhow::Error::msg),
        (Err(_), None) => bail!("the time {text:?} is not a whole number"),
    }
}

/// Formats a time as the number that Python's `graph.clock` gives, along with its date if the graph's
/// times are timestamps.
fn show(time: Time, unit: Option<TimeUnit>) -> String {
    match unit.filter(|_| time > Time::MIN) {
        Some(_) => format!("{time} ({})", format_time(time, unit)),
        None => time.to_string(),
    }
}
