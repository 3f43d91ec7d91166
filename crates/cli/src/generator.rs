//! What `shoal generate` and `shoal import --generate` have in common.

use shoal_workload::Timeline;

/// Which times a generated graph has. They are milliseconds, and cover 30 days unless it says otherwise.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum WithTimes {
    /// A time on each edge.
    Edges,
    /// A time and two attributes on each edge, and each day a new row for one node in ten.
    All,
    /// As `all`, over 180 days.
    History,
}

impl From<WithTimes> for Timeline {
    fn from(which: WithTimes) -> Self {
        match which {
            WithTimes::Edges => Self::TIMES_ALONE,
            WithTimes::All => Self::REFERENCE,
            WithTimes::History => Self::HISTORY,
        }
    }
}
