//! What a run on a graph with times adds to a record.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shoal_oracle::NewRules;
use shoal_types::Epoch;
use shoal_workload::random::derive;
use shoal_workload::{Timeline, Version, fill_row};

/// How the imported graph's times are generated. A day is only 100 ticks, so that many edges have the
/// same time, and a run covers many multiples of `row_step`.
pub const TIMELINE: Timeline =
    Timeline { day: 100, days: 30, attr_dim: 2, edge_ids: true, rewrites: true };
/// The window of the graphs that have one. Each write advances the time by one, so the load covers this
/// much in about twenty seconds.
pub const WINDOW: i64 = 2000;
pub const ROW_STEPS: [i64; 3] = [1, 7, TIMELINE.day];
/// How much earlier and later than its write's own time an edge or a row may be.
const SPREAD: i64 = 4;
/// The bookmarks of the first writers, if those are feeds. The last writer never is one.
pub const FEEDS: [&str; 3] = ["check:0", "check:1", "check:2"];

/// The writer whose feed can be made to fall behind.
pub const SLOW_WRITER: usize = 0;
/// How far each of its writes moves on while it catches up.
const CATCHING_UP_TICKS: i64 = 25;

/// How that writer keeps up with the others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Pace {
    /// Its writes have the load's present time, as the others' do.
    #[default]
    Level,
    /// Each is one tick after its last, while the present time moves on with every writer's.
    Lagging,
    /// It does not write.
    Stopped,
    /// It makes up for either. Once it has, it is level again.
    CatchingUp,
}

impl Pace {
    /// The time of the writer's next write, given that of its `last` and the load's present time.
    pub fn next_time(self, last: i64, now: i64) -> i64 {
        match self {
            Self::Level => now,
            Self::Lagging | Self::Stopped => now.min(last + 1),
            Self::CatchingUp => now.min(last + CATCHING_UP_TICKS),
        }
    }
}

/// How the graph treats time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TimeRules {
    /// Its window, if it has one.
    pub window: Option<i64>,
    /// A read as of a time gets each row as it was at the last multiple of this.
    pub row_step: i64,
    /// Whether the writers are declared as feeds.
    #[serde(default)]
    pub has_feeds: bool,
    /// Whether the history is larger than the servers' memory, and these rules are changed during the run.
    #[serde(default)]
    pub is_long: bool,
}

/// The rules that a graph has from an epoch on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rules {
    /// That epoch.
    pub epoch: Epoch,
    /// The windows, by the three names of their relations, with commas between.
    pub windows: BTreeMap<String, i64>,
    /// The length of the steps that had not begun.
    pub row_step: i64,
}

impl Rules {
    /// The same, for an oracle whose relations have these names.
    pub(crate) fn for_oracle<'a>(&self, names: impl IntoIterator<Item = [&'a str; 3]>) -> NewRules {
        let windows =
            names.into_iter().map(|name| self.windows.get(&name.join(",")).copied()).collect();
        NewRules { epoch: self.epoch.0, windows, row_step: self.row_step }
    }
}

impl TimeRules {
    /// The rules that a seed chooses. Half of the seeds have feeds, unless all `need_feeds`.
    pub fn of(seed: u64, is_long: bool, need_feeds: bool) -> Self {
        let row_step = ROW_STEPS[(seed / 2 % 3) as usize];
        Self {
            window: (seed % 2 == 1).then_some(WINDOW),
            row_step,
            has_feeds: need_feeds || seed % 4 < 2,
            is_long,
        }
    }

    /// The feed that a writer is, if any.
    pub fn feed_of(self, writer: usize) -> Option<usize> {
        (self.has_feeds && writer < FEEDS.len()).then_some(writer)
    }
}

/// The options of a read as of a time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Past {
    /// Each seed's time.
    pub input_time: Vec<i64>,
    /// How long before its seed's time a sampled edge may be.
    pub time_window: Option<i64>,
    /// Whether it takes each node's latest edges instead of a random sample.
    pub last: bool,
    /// Whether edges at exactly a seed's time are left out, as they are when the edge to predict has
    /// that time.
    pub just_before: bool,
}

/// The times and edge data of a write.
#[derive(Default)]
pub struct Columns {
    pub time: Vec<i64>,
    pub attr: Vec<u8>,
    pub e_id: Vec<i64>,
    pub row_time: Vec<i64>,
}

impl Columns {
    /// Generates the columns for a write of this many edges and rows. Their times are scattered around
    /// `time`, so they are out of order and often before the graph's clock. The last row gets the
    /// earliest possible time, since it may create a node, which must exist before its edges.
    pub fn new(time: i64, version: u64, edges: usize, rows: usize) -> Self {
        let near = |number: u64| time - SPREAD + (number % (2 * SPREAD as u64)) as i64;
        let number = |at: usize| derive(version, at as u64);
        let mut attr = vec![0; edges * TIMELINE.attr_dim as usize * size_of::<f32>()];
        fill_row(0, Version(version), &mut attr);
        Self {
            time: (0..edges).map(|at| near(number(at))).collect(),
            attr,
            e_id: (0..edges).map(|at| number(at) as i64).collect(),
            row_time: (1..=rows).map(|at| near(if at == rows { 0 } else { number(!at) })).collect(),
        }
    }
}
