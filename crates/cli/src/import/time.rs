//! The options of `shoal import` for a graph with times.

use shoal_import::partition::{Span, TimeOptions};
use shoal_types::{TimeUnit, Timed, format_span};

#[derive(clap::Args)]
#[group(skip)]
#[command(next_help_heading = "Time")]
pub struct Args {
    // A window bounds the memory that edges take under an endless feed. benchmarks/lasting shows it
    // level from the 3rd turn to the 24th, with --drop-idle, but the gain was not measured against
    // a graph without one. It is off because it deletes data. Set it if old edges no longer matter.
    // See journal/stripes.md.
    /// Keep only the edges that are at most this much older than the latest time. Each length of time
    /// is a duration such as 30d or, if the times are plain integers, a number.
    #[arg(long, value_name = "N")]
    window: Option<Span>,
    // This makes memory follow the living nodes, and not all that there ever were. The gain was not
    // measured against a graph without it. It is off because it deletes features, and costs a hash
    // table. Turn it on if most nodes are short-lived. See journal/births.md.
    /// Also drop a node once its row and all its edges have left the window.
    #[arg(long)]
    drop_idle: bool,
    // A longer step keeps fewer versions of each row. The gain was not measured. It is off because
    // reads as of a time then get older features. Set it if rows change more often than the model
    // needs. See journal/time.md.
    /// Keep one version of each node's features for every interval of this length [default: 1].
    #[arg(long, value_name = "N")]
    row_step: Option<Span>,
    /// Refuse a write whose time is more than this far before the graph's clock [default: 7d for
    /// timestamps, else no limit].
    #[arg(long, value_name = "N")]
    max_late: Option<Span>,
    /// Refuse a write whose time is more than this far after the latest one so far [default: half the
    /// window, and for timestamps at most 7d. For integers without a window, the span of the imported
    /// times, and at least 1000].
    #[arg(long, value_name = "N")]
    max_jump: Option<Span>,
    /// Refuse a timestamp that is more than this far after the real time, in this import and in every
    /// write [default: 5m].
    #[arg(long, value_name = "N")]
    max_future: Option<Span>,
}

impl Args {
    pub fn options(&self) -> TimeOptions {
        let Self { window, drop_idle, row_step, max_late, max_jump, max_future } = *self;
        TimeOptions { window, row_step, max_late, max_jump, max_future, drop_idle }
    }

    /// Refuses the window as earlier releases printed it for an export, which in another `unit` would be another length.
    pub fn check_unit(&self, exported: Timed, unit: Option<TimeUnit>) -> anyhow::Result<()> {
        let is_changed = |&it: &i64| span_in_unit(it, exported.unit, unit) != it;
        match exported.window.filter(is_changed).filter(|&it| self.window == Some(Span::Ticks(it)))
        {
            Some(window) => anyhow::bail!(
                "--window {window} counts the export's unit, and --time-unit chooses another: write --window {}",
                format_span(window, exported.unit)
            ),
            None => Ok(()),
        }
    }
}

/// An exported graph's rules, with their lengths of time as plain numbers in the `unit` of its copy.
pub fn in_unit(rules: Timed, unit: Option<TimeUnit>) -> Timed {
    let convert = |span| span_in_unit(span, rules.unit, unit);
    let [window, max_late, max_jump, max_future] =
        [rules.window, rules.max_late, rules.max_jump, rules.max_future].map(|it| it.map(convert));
    let row_step = convert(rules.row_step);
    Timed { window, row_step, max_late, max_jump, max_future, unit: None, ..rules }
}

/// The same for one length of time.
pub fn span_in_unit(span: i64, from: Option<TimeUnit>, to: Option<TimeUnit>) -> i64 {
    from.zip(to).map_or(span, |(from, to)| {
        to.at(i128::from(span) * i128::from(from.nanos())).unwrap_or(i64::MAX)
    })
}
