//! Readers and writers on real clients, each call of which is recorded.
//!
//! The load is designed to find bugs rather than to be heavy. Clients differ in their caches. Most are
//! shared by readers and a writer, which tests that a client never goes back to an older epoch,
//! whichever thread saw the newer one. Some are replaced every few calls. A new client has seen no
//! epoch yet, so it would accept an old one from a replica that has lost writes. A few hot rows are
//! read and rewritten all the time.

mod groups;
mod late_writes;
mod nodes;
mod old_clients;
mod prober;
mod reader;
mod recorder;
mod rules;
mod typed_reads;
mod writer;

use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use rand::SeedableRng;
use rand::rngs::StdRng;
use shoal_client::{Call, Client, Options};
use shoal_protocol::Error;
use shoal_types::Epoch;
use shoal_workload::random::derive;

use crate::record::{self, At, Failure, Import, Kind, Read};
use crate::timed::TIMELINE;
use nodes::Nodes;
use reader::Reader;
pub use recorder::Recorder;
use writer::Writer;

pub const READ_TIMEOUT: Duration = Duration::from_secs(3);
pub const WRITE_TIMEOUT: Duration = Duration::from_secs(5);

/// The name under which an early epoch is pinned.
const PIN: &str = "check";

/// Caches that hold every row, a few rows, and none. Clients that ask for the same size share one.
const LARGE_CACHE: usize = 16 << 20;
const SMALL_CACHE: usize = 16 << 10;
const NO_CACHE: usize = 0;

/// A client, and its number in the record.
#[derive(Clone)]
struct Numbered {
    number: usize,
    client: Client,
}

/// What one run of the load leaves for the next, which follows a restore.
#[derive(Default)]
pub struct Earlier {
    /// How many runs there have been. It goes into each write's key, rows and new ids, so that no two
    /// runs make the same write.
    runs: u64,
    /// In a graph with times, the time that the earlier runs' writes reached.
    now: Option<i64>,
    /// The clients of the previous run, which have seen epochs that the restore has lost.
    clients: Vec<Numbered>,
}

/// What all readers and writers share.
struct Load<'a> {
    address: &'a str,
    recorder: &'a Recorder,
    nodes: Nodes<'a>,
    seed: u64,
    earlier_runs: u64,
    /// The time that writes have reached, in a graph with times.
    now: AtomicI64,
    stopping: AtomicBool,
}

impl Load<'_> {
    fn connect(&self, cache_bytes: usize, same_host: bool) -> Result<Numbered, Error> {
        let (always_teamwork, cache_bytes) = (cache_bytes != LARGE_CACHE, Some(cache_bytes));
        let options = Options {
            timeout: READ_TIMEOUT,
            cache_bytes,
            same_host,
            always_teamwork,
            ..Options::default()
        };
        let client = Client::connect(self.address, options)?;
        self.recorder.history(client.history().to_string());
        Ok(Numbered { number: self.recorder.next_client(), client })
    }

    /// Records a read whose first try began at `first_try`, and says whether to make it again.
    ///
    /// This is how the slack applies to a read that must be answered. With a longer timeout instead, no call would
    /// both begin and fail within an outage.
    fn record(&self, read: Read, first_try: Instant) -> bool {
        let is_owed = read.at == At::End
            || self.recorder.service().is_some_and(|it| read.is_owed(&it, self.nodes.import));
        let is_tried_again = is_owed
            && matches!(read.outcome, Err(Failure { kind: Kind::Unavailable(_), .. }))
            && record::Call { timeout: READ_TIMEOUT, ..read.call }.has_timed_out()
            && first_try.elapsed() < self.recorder.slack;
        self.recorder.read(Read { is_tried_again, ..read });
        is_tried_again
    }

    /// Takes a step that prepares the load, and repeats it within the slack if it times out.
    fn prepare<T>(&self, step: impl Fn() -> Result<T, Error>) -> Result<T, Error> {
        let first_try = Instant::now();
        loop {
            let began = Instant::now();
            match step() {
                Err(_)
                    if began.elapsed() > READ_TIMEOUT / 2
                        && first_try.elapsed() < self.recorder.slack => {}
                outcome => return outcome,
            }
        }
    }

    fn random(&self, thread: usize) -> StdRng {
        StdRng::seed_from_u64(derive(self.seed, thread as u64))
    }

    fn is_running(&self) -> bool {
        !self.stopping.load(Ordering::Relaxed)
    }
}

/// Runs the load until `meanwhile` returns. Then sends each write whose outcome is unknown again until
/// it is known, and reads the whole graph.
pub fn run(
    address: &str,
    import: &Import,
    recorder: &Recorder,
    earlier: Earlier,
    meanwhile: impl FnOnce(),
) -> anyhow::Result<Earlier> {
    let (nodes, seed) = (Nodes::new(import)?, import.graph.seed);
    let now = AtomicI64::new(earlier.now.unwrap_or(TIMELINE.span()));
    let load = &Load {
        address,
        recorder,
        nodes,
        seed,
        earlier_runs: earlier.runs,
        now,
        stopping: AtomicBool::new(false),
    };
    let connect = |cache_bytes, same_host| load.prepare(|| load.connect(cache_bytes, same_host));
    let shared =
        &[connect(LARGE_CACHE, false)?, connect(SMALL_CACHE, false)?, connect(LARGE_CACHE, true)?];
    let read_only = [connect(LARGE_CACHE, false)?, connect(NO_CACHE, false)?];
    let mut writers: Vec<_> =
        (0..=shared.len()).map(|number| Writer::new(load, number, shared)).collect();
    if import.typed {
        // The pinned epoch should have the group, to show that it outlasts the drop.
        groups::change(load, &shared[0]);
    }
    writers.iter_mut().for_each(Writer::step);
    let pinned = load.prepare(|| pin(&shared[0].client)).context("cannot pin an epoch")?;

    let lasting = shared.iter().chain(shared).chain(&read_only).cloned().map(Some);
    let clients = lasting.chain([None, None]).zip(writers.len()..);
    let readers: Vec<_> = clients.map(|(client, n)| Reader::new(load, n, client, pinned)).collect();
    let last = writers.len() + readers.len();
    let is_long = import.time.is_some_and(|rules| rules.is_long);
    thread::scope(|threads| {
        for writer in writers {
            threads.spawn(move || writer.run());
        }
        for reader in readers {
            threads.spawn(move || reader.run(|| true));
        }
        threads.spawn(move || add_readers(load, last + 3, shared, pinned));
        threads.spawn(|| prober::run(load));
        threads.spawn(move || late_writes::run(load, last, &shared[2]));
        threads.spawn(|| old_clients::run(load, &earlier.clients));
        if import.typed {
            threads.spawn(move || groups::run(load, last + 1, &shared[0]));
        }
        if is_long {
            threads.spawn(move || rules::run(load, last + 2, &shared[1]));
        }
        meanwhile();
        load.stopping.store(true, Ordering::Relaxed);
    });
    if import.typed {
        shared.iter().for_each(|it| groups::settle(load, &it.client));
    }
    if is_long {
        rules::settle(load, &shared[1].client);
    }
    // Every write was acknowledged to one of these clients, and a client never reads an older epoch
    // than it has seen. So one of these reads sees the final epoch, with every write.
    shared.iter().for_each(|client| Reader::new(load, 0, Some(client.clone()), pinned).sweep());
    let now = Some(load.now.load(Ordering::Relaxed));
    Ok(Earlier { runs: earlier.runs + 1, now, clients: shared.to_vec() })
}

/// Runs as many further readers as the faults ask for. They share the `clients`, and are numbered from `first` on.
fn add_readers(load: &Load, first: usize, clients: &[Numbered], pinned: Epoch) {
    let wanted = || load.recorder.added_readers();
    thread::scope(|threads| {
        let mut running = 0;
        while load.is_running() {
            let now = wanted();
            for at in std::mem::replace(&mut running, now)..now {
                let client = Some(clients[at % clients.len()].clone());
                threads.spawn(move || {
                    Reader::new(load, first + at, client, pinned).run(|| at < wanted())
                });
            }
            thread::sleep(Duration::from_millis(50));
        }
    });
}

fn pin(client: &Client) -> Result<Epoch, Error> {
    let snapshot = client.snapshot(shoal_client::At::Newest, &Call::default())?;
    client.unpin(PIN, &Call::default())?;
    snapshot.pin(PIN, &Call::default())?;
    Ok(snapshot.epoch())
}

/// Whether a thread is *careful*, which means that it uses only the partitions that have a majority
/// while others have none. Without such threads, all would soon be waiting for their deadlines, and
/// nothing would show that the other partitions still work.
fn is_careful(thread: usize) -> bool {
    thread.is_multiple_of(4)
}
