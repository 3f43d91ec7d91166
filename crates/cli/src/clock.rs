//! `shoal clock`: shows a graph's clock, declares its feeds, and moves it forward after a long gap.

use anyhow::{Result, bail, ensure};
use shoal_client::admin::Admin;
use shoal_client::{Call, Source, Time, TimeUnit};
use shoal_import::source::parse_timestamp;
use shoal_protocol::Dialer;
use shoal_protocol::status::{ClockStatus, FeedState, FeedStatus};
use shoal_types::{format_span, format_time};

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
    /// Move the clock even if every edge of a relation then falls out of its window.
    #[arg(long, requires = "move_to")]
    force: bool,
    /// Declare the writers that are each in order of time, by their bookmarks or the names of their
    /// ingests. The clock then follows the slowest. They replace the earlier feeds, so give none to have none.
    #[arg(long, value_name = "NAME", num_args = 0.., value_delimiter = ',', conflicts_with = "move_to")]
    set_feeds: Option<Vec<String>>,
    /// A feed that has written nothing for this long holds nothing back.
    #[arg(long, value_name = "TIME", default_value = "30s", requires = "set_feeds")]
    idle_after: humantime::Duration,
}

pub fn run(args: Args) -> Result<()> {
    let options = shoal_client::Options { graph: args.graph.name(), ..Default::default() };
    let client = shoal_client::Client::connect(&args.cluster.addresses, options)?;
    let (schema, call) = (client.schema(), Call::default());
    let unit = schema.timed.and_then(|timed| timed.unit);
    match &args.set_feeds {
        Some(names) => client.set_feeds(names, *args.idle_after, &call)?,
        None if args.move_to.is_some() => client.catch_up(&call)?,
        None => {}
    }
    let mut clock = Source::Live(client.clone()).clock(&call)?;
    if let Some(to) = &args.move_to {
        let to = parse_time(to, unit, true)?;
        let newest = client.newest_schema(&call)?;
        let mut relations = newest.relations.iter().filter_map(|it| newest.only(it.table));
        ensure!(
            args.force || relations.all(|it| it.next_horizon(to) <= clock),
            "every edge would leave the window for good, since the clock is at {}. Check the time's \
             unit, and add --force if that is what you want",
            format_time(clock, unit)
        );
        clock = client.move_clock(to, &call)?;
        ensure!(
            clock == to,
            "the clock is already at {}, and never moves back",
            format_time(clock, unit)
        );
    }
    println!("clock    {}", show(clock, unit));
    if schema.next_horizon(clock) > Time::MIN {
        println!("horizon  {}", show(schema.next_horizon(clock), unit));
    }
    let admin = Admin::new(&args.cluster.addresses, &Dialer::from_environment()?)?;
    if let Some(status) = admin.status_of(args.graph.given.as_deref())?.clock {
        details(&status, unit).iter().for_each(|(label, text)| println!("{label:9}{text}"));
    }
    Ok(())
}

/// Labelled lines on a clock's feeds, and on how late writes are.
pub fn details(clock: &ClockStatus, unit: Option<TimeUnit>) -> Vec<(&'static str, String)> {
    let feed = |feed: &FeedStatus| {
        let reached = feed.reached.map(|time| format!("has reached {}", format_time(time, unit)));
        let state = match feed.state {
            FeedState::Idle => ", and is idle",
            FeedState::Waiting => ", and is waiting",
            FeedState::Active if feed.reached <= clock.time && clock.time < clock.latest => {
                ", and holds the clock back"
            }
            FeedState::Active => "",
        };
        (
            "feed",
            format!("{:?} {}{state}", feed.name, reached.as_deref().unwrap_or("has not written")),
        )
    };
    let mut lines = Vec::from_iter(clock.feeds.iter().map(feed));
    if !lines.is_empty() && clock.feeds.iter().all(|it| it.state == FeedState::Idle) {
        let remedy = "every feed is idle. If they are gone for good, run `shoal clock --set-feeds` without names";
        lines.push(("stands", remedy.into()));
    }
    if clock.late_writes > 0 {
        let lately = match clock.lateness.try_into().unwrap_or(i64::MAX) {
            0 => "none in the last minute".into(),
            most => format!("lately by up to {}", format_span(most, unit)),
        };
        lines.push(("late", format!("{} writes so far, {lately}", clock.late_writes)));
    }
    lines
}

/// A number in the graph's unit or, if its times are timestamps, a date and time.
pub fn parse_time(text: &str, unit: Option<TimeUnit>, may_round: bool) -> Result<Time> {
    match (text.parse(), unit) {
        (Ok(time), _) => Ok(time),
        (Err(_), Some(unit)) => parse_timestamp(text, unit, may_round).map_err(anyhow::Error::msg),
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
