//! How the reads of one process share the window.

use std::time::{Duration, Instant};

use shoal_protocol::{ClusterMap, ServerId};
use shoal_scheduler::{Action, Context, Health, Limits, Read, Step, Wanted};
use shoal_types::Epoch;

const SERVERS: usize = 16;
const LARGE: usize = 8192;
const TIMEOUT: Duration = Duration::from_secs(5);

/// A client of servers that never answer, on a simulated clock.
struct Client {
    map: ClusterMap,
    health: Health,
    now: Instant,
}

impl Client {
    fn new() -> Self {
        let placement = (0..SERVERS as u32).map(|id| vec![ServerId(id)]).collect();
        let map = ClusterMap { placement, ..Default::default() };
        Self { map, health: Health::default(), now: Instant::now() }
    }

    /// Begins to fetch this many rows from each server, a millisecond after whatever came before.
    fn begin(&mut self, rows: usize) -> Read {
        self.now += Duration::from_millis(1);
        let limits = Limits { deadline: self.now + TIMEOUT, timeout: TIMEOUT, hedging: false };
        let mut read = Read::new(SERVERS, Wanted::Exactly(Epoch::IMPORT), limits, 0, self.now);
        let sizes = vec![rows; SERVERS];
        let step = Step { sizes, chunk_nodes: 200, node_bytes: 264, node_cost: 264, confirm: true };
        read.begin(step, self.now);
        read
    }

    /// How many more calls a read sends now.
    fn calls(&mut self, read: &mut Read) -> usize {
        let cx = &mut Context { now: self.now, map: &self.map, health: &mut self.health };
        let actions = std::iter::repeat_with(|| read.round().poll(cx, &mut |_| true));
        actions.take_while(|action| matches!(action, Action::Send { .. })).count()
    }

    /// An older read that has filled the window, and a younger one that has sent its first call.
    fn two_reads(&mut self) -> (Read, Read) {
        let (mut older, mut younger) = (self.begin(LARGE), self.begin(LARGE));
        assert_eq!((self.calls(&mut older), self.calls(&mut younger)), (6, 1));
        (older, younger)
    }
}

#[test]
fn a_younger_batch_leaves_the_window_to_an_older_one_until_that_ends() {
    let mut client = Client::new();
    let (mut older, mut younger) = client.two_reads();
    client.now += Duration::from_millis(50);
    older.round().waited(Duration::from_millis(50));
    assert_eq!((client.calls(&mut older), client.calls(&mut younger)), (0, 0));
    older.round().fail(shoal_protocol::Error::Interrupted);
    assert_eq!((client.calls(&mut older), client.calls(&mut younger)), (0, 5));
}

#[test]
fn an_older_batch_that_is_short_of_cpu_holds_up_nobody() {
    let mut client = Client::new();
    let (mut older, mut younger) = client.two_reads();
    client.now += Duration::from_millis(50);
    assert_eq!((client.calls(&mut older), client.calls(&mut younger)), (0, 5));
}

#[test]
fn an_older_batch_whose_thread_is_frozen_holds_up_nobody() {
    let mut client = Client::new();
    let (_older, mut younger) = client.two_reads();
    client.now += Duration::from_secs(1);
    assert_eq!(client.calls(&mut younger), 5);
}

#[test]
fn a_small_read_does_not_wait_for_batches() {
    let mut client = Client::new();
    let (_batches, mut small) = (client.two_reads(), client.begin(10));
    assert_eq!(client.calls(&mut small), SERVERS);
}
