//! Counts of what this process has done.

use std::sync::LazyLock;
use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use shoal_protocol::Error;
use shoal_protocol::reads::Refusal;
use shoal_types::{Time, TimeUnit, Timed};

/// The metrics are global, since a process is one server and none of its behavior depends on them.
pub(crate) static METERS: LazyLock<Meters> = LazyLock::new(Meters::new);

/// Counters told apart by one label.
type Labelled = Family<[(&'static str, &'static str); 1], Counter>;

pub(crate) struct Meters {
    pub read_calls: Counter,
    pub sent_bytes: Counter,
    pub disk_reads: Counter,
    pub damaged_replicas: Counter,
    read_seconds: Histogram,
    read_refusals: Labelled,
    write_seconds: Histogram,
    writes: Labelled,
    written_edges: Counter,
    late_edges: Counter,
    lateness_seconds: Histogram,
    superseded_rows: Counter,
}

impl Meters {
    fn new() -> Self {
        // From a quarter of a millisecond to eight seconds.
        let seconds = || Histogram::new(exponential_buckets(0.00025, 2.0, 16));
        // Create every series at zero, or Prometheus's `increase` would miss its first event.
        let labelled = |label, values: &[&'static str]| {
            let family = Labelled::default();
            values.iter().for_each(|&value| drop(family.get_or_create(&[(label, value)])));
            family
        };
        Self {
            read_calls: Counter::default(),
            sent_bytes: Counter::default(),
            disk_reads: Counter::default(),
            damaged_replicas: Counter::default(),
            read_seconds: seconds(),
            read_refusals: labelled("reason", &["overloaded", "behind", "not_serving", "invalid"]),
            write_seconds: seconds(),
            writes: labelled("outcome", &["acknowledged", "unavailable", "in_doubt", "invalid"]),
            written_edges: Counter::default(),
            late_edges: Counter::default(),
            // From a millisecond to twelve days.
            lateness_seconds: Histogram::new(exponential_buckets(0.001, 4.0, 16)),
            superseded_rows: Counter::default(),
        }
    }

    /// A reader's call was answered to its end.
    pub fn read(&self, took: Duration) {
        self.read_calls.inc();
        self.read_seconds.observe(took.as_secs_f64());
    }

    /// One partition's share of a reader's call was refused.
    pub fn refused(&self, refusal: &Refusal) {
        let reason = match refusal {
            Refusal::Overloaded | Refusal::NoRoom => "overloaded",
            Refusal::Behind => "behind",
            Refusal::NotServing => "not_serving",
            _ => "invalid",
        };
        self.read_refusals.get_or_create(&[("reason", reason)]).inc();
    }

    /// This server answered a write as its gateway.
    pub fn wrote<T>(&self, answer: &Result<T, Error>, edges: usize, took: Duration) {
        let outcome = match answer {
            Ok(_) => {
                self.written_edges.inc_by(edges as u64);
                self.write_seconds.observe(took.as_secs_f64());
                "acknowledged"
            }
            Err(Error::Unavailable { .. }) => "unavailable",
            Err(Error::WriteInDoubt { .. }) => "in_doubt",
            Err(_) => "invalid",
        };
        self.writes.get_or_create(&[("outcome", outcome)]).inc();
    }

    /// This server acknowledged a write with these times of edges, which found the graph's clock at `clock`.
    pub fn wrote_times(
        &self,
        times: &[Time],
        clock: Time,
        unit: Option<TimeUnit>,
        superseded: u64,
    ) {
        self.late_edges.inc_by(Timed::count_late(times, Some(clock)));
        self.superseded_rows.inc_by(superseded);
        if let Some(earliest) = times.iter().min().filter(|&&time| time < clock) {
            self.lateness_seconds.observe(seconds(clock.abs_diff(*earliest) as f64, unit));
        }
    }

    pub(crate) fn register(&self, page: &mut Registry) {
        page.register("read_calls", "Readers' calls answered", self.read_calls.clone());
        page.register("read_seconds", "How long they took", self.read_seconds.clone());
        page.register("read_refusals", "Pieces of them refused", self.read_refusals.clone());
        page.register("disk_reads", "Made for readers' calls", self.disk_reads.clone());
        page.register("sent_bytes", "Sent to readers over sockets", self.sent_bytes.clone());
        page.register("writes", "Writes answered as their gateway", self.writes.clone());
        page.register("write_seconds", "Time to acknowledge", self.write_seconds.clone());
        page.register("written_edges", "Edges acknowledged", self.written_edges.clone());
        page.register("late_edges", "Of those, earlier than the clock", self.late_edges.clone());
        page.register(
            "lateness_seconds",
            "How late a write's earliest edge was",
            self.lateness_seconds.clone(),
        );
        page.register(
            "superseded_rows",
            "Rows older than their node's",
            self.superseded_rows.clone(),
        );
        page.register("damaged_replicas", "Replicas found damaged", self.damaged_replicas.clone());
    }
}

/// A graph's time or length of time in seconds. Plain integers stay as they are.
pub(crate) fn seconds(ticks: f64, unit: Option<TimeUnit>) -> f64 {
    unit.map_or(ticks, |unit| ticks * unit.nanos() as f64 / 1e9)
}
