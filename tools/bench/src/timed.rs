//! What a run on a graph with times adds. It either samples each seed as of a time, or reads ordinary
//! batches from a graph with a window.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_oracle::timed::Rules;
use shoal_workload::{EdgeData, Graph, Stream, Timeline, Write};

/// How a run uses time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Timed {
    /// Edges have times and attributes, rows have versions, and each seed is sampled as of a time.
    AsOf,
    /// The graph keeps about this many of its latest edges, and batches are the usual ones.
    WindowEdges(u64),
    /// The graph keeps about this many of its latest edges, and drops idle nodes. A write that names a
    /// dropped node creates it again.
    WindowDroppingIdle(u64),
}

/// The columns that a write has in a graph with times.
pub(crate) struct Columns {
    pub edges: EdgeData,
    pub row_time: Vec<i64>,
}

impl Timed {
    /// Seeds' times are spread over this many days before the graph's clock. Each seed samples the
    /// edges of as many days before its own time.
    const DAYS: i64 = 15;

    pub(crate) fn timeline(self) -> Timeline {
        if self == Self::AsOf { Timeline::REFERENCE } else { Timeline::TIMES_ALONE }
    }

    pub(crate) fn window_edges(self) -> Option<u64> {
        match self {
            Self::AsOf => None,
            Self::WindowEdges(edges) | Self::WindowDroppingIdle(edges) => Some(edges),
        }
    }

    pub(crate) fn drops_idle(self) -> bool {
        matches!(self, Self::WindowDroppingIdle(_))
    }

    pub(crate) fn rules(self, graph: &Graph) -> Rules {
        let window =
            self.window_edges().map(|edges| self.timeline().edge_time(graph, edges).max(1));
        Rules { directed: false, window, row_step: self.timeline().day }
    }

    /// What `shoal import --generate` needs besides the graph's size.
    pub(crate) fn import_flags(self, graph: &Graph) -> Vec<String> {
        let Rules { window, row_step, .. } = self.rules(graph);
        let which = if self == Self::AsOf { "all" } else { "edges" };
        let flags = [format!("--with-times={which}"), format!("--row-step={row_step}")];
        let flags = flags.into_iter().chain(window.map(|window| format!("--window={window}")));
        flags.chain(self.drops_idle().then(|| "--drop-idle".to_owned())).collect()
    }

    /// The times and attributes of one of a stream's writes. `place` counts the writes of all streams
    /// that are scheduled before it.
    pub(crate) fn columns(
        self,
        graph: &Graph,
        stream: &Stream,
        write: &Write,
        place: u64,
    ) -> Columns {
        let earlier_edges = place * u64::from(stream.mix.edges);
        let edges = self.timeline().written_edge_data(graph, write, earlier_edges);
        let mut row_time =
            Timeline::written_row_times(write, &edges, stream.mix.new_nodes as usize);
        // If idle nodes are dropped, any of these rows may create its node again, and must then be no
        // later than the node's edges. Leaving out the rows' times lets the service choose them.
        row_time.retain(|_| !self.drops_idle());
        Columns { edges, row_time }
    }

    /// Where the clock should be once edges have been written at this rate for this long.
    pub(crate) fn clock_after(
        self,
        graph: &Graph,
        edges_per_second: f64,
        elapsed: Duration,
    ) -> i64 {
        let written = (edges_per_second * elapsed.as_secs_f64()) as u64;
        self.timeline().edge_time(graph, graph.spec().edges + written)
    }

    /// The times of a batch's seeds, and its window, if batches are asked for as of a time.
    pub(crate) fn input_times(
        self,
        seed: u64,
        seeds: usize,
        clock: i64,
    ) -> Option<(Vec<i64>, i64)> {
        let span = Self::DAYS * self.timeline().day;
        (self == Self::AsOf).then(|| (Timeline::input_times(seed, seeds, clock, span), span))
    }
}
