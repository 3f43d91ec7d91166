//! Large writes commit on a busy graph, although their nodes are created and go idle all the while.

use std::sync::atomic::{AtomicBool, Ordering};

use shoal_client::{Ack, Client, Options, Sample, Write};
use shoal_import::source::{EdgeColumns, Memory, MemoryWithData};
use shoal_local::{Cluster, Plan};
use shoal_oracle::timed::{self, Activity, History, Oracle, Request, Rules};
use shoal_types::{Dtype, mix};

use crate::common::{CALL, PATIENCE, SHOAL, digest_of};

const NODES: i64 = 400_000;
/// The import has a window full of edges, ten to a tick. So each tick makes some nodes idle.
const WINDOW: i64 = 20_000;
const LARGE_EDGES: i64 = 100_000;

/// Edges between random nodes, and the `time` of each.
struct Edges {
    src: Vec<i64>,
    dst: Vec<i64>,
    time: Vec<i64>,
}

impl Edges {
    fn new(salt: u64, time: Vec<i64>) -> Self {
        let ends = |end: u64| {
            let node = |at| (mix(salt << 32 | end << 31 | at) % NODES as u64) as i64;
            (0..time.len() as u64).map(node).collect()
        };
        Self { src: ends(0), dst: ends(1), time }
    }

    fn write(self, client: &Client) -> Result<(Ack, Self), shoal_protocol::Error> {
        let Self { src, dst, time } = &self;
        let write = Write { src, dst, time, create_missing: true, ..Write::default() };
        Ok((client.write(&write, &CALL)?, self))
    }
}

#[test]
fn large_writes_commit_while_a_small_writer_creates_their_nodes_and_moves_the_window() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(Plan::new(SHOAL, dir.path(), 3)).unwrap();
    let Edges { src, dst, time } = &Edges::new(0, (0..10 * WINDOW).map(|at| at / 10).collect());
    let (ids, x) = (&Vec::from_iter(0..NODES), &vec![1; 4 * NODES as usize]);
    let (dim, dtype) = (1, Dtype::Float32);
    let mut source = MemoryWithData {
        graph: Memory {
            ids: ids.clone(),
            x: x.clone(),
            dim,
            dtype,
            src: src.clone(),
            dst: dst.clone(),
        },
        columns: EdgeColumns { time: true, ..EdgeColumns::default() },
        edges: Default::default(),
        row_times: Vec::new(),
    };
    source.edges.times.clone_from(time);
    let mut options = shoal_import::Options { partitions: Some(4), ..Default::default() };
    options.build.time.window = Some(WINDOW.to_string().parse().unwrap());
    options.build.time.drop_idle = true;
    shoal_import::import(cluster.address(), &source, &options).unwrap();
    let connect = || {
        Client::connect(cluster.address(), Options { timeout: PATIENCE, ..Options::default() })
            .unwrap()
    };

    let (client, is_done) = (connect(), AtomicBool::new(false));
    let mut writes = std::thread::scope(|scope| {
        let small = scope.spawn(|| {
            let client = connect();
            let ticks = (WINDOW..).take_while(|_| !is_done.load(Ordering::Relaxed));
            ticks
                .map(|tick| Edges::new(tick as u64, vec![tick; 50]).write(&client))
                .collect::<Result<Vec<_>, _>>()
        });
        let large = |salt| Edges::new(salt, vec![WINDOW; LARGE_EDGES as usize]).write(&client);
        let large: Result<Vec<_>, _> = (1..=3).map(large).collect();
        is_done.store(true, Ordering::Relaxed);
        Vec::from_iter(large.unwrap().into_iter().chain(small.join().unwrap().unwrap()))
    });

    // A node that was created anew has a row of zeros, and one that stayed alive has its imported row.
    let rules = Rules { directed: false, window: Some(WINDOW), row_step: 1 };
    let imported = timed::Write { src, dst, time, ids, x, ..Default::default() };
    let mut history = History::imported(&imported, rules).unwrap();
    let mut activity = Activity::of(&history, 4);
    writes.sort_by_key(|(ack, _)| ack.position);
    for (ack, Edges { src, dst, time }) in &writes {
        let write = timed::Write { src, dst, time, ..Default::default() };
        activity.apply(&mut history, ack.epoch.0, &write).unwrap();
    }
    let alive = Vec::from_iter((0..NODES).filter(|&id| activity.exists(&history, id)));
    let (oracle, client) = (Oracle::new(history), connect());
    client.catch_up(&CALL).unwrap();
    for seeds in alive.chunks(1 << 15) {
        let sample = Sample { seeds, fanouts: &[-1], features: true, ..Sample::default() };
        let batch = client.sample(&sample, &CALL).unwrap();
        let request = Request { seeds, fanouts: &[-1], ..Request::default() };
        assert!(
            digest_of(&batch) == oracle.sample(batch.epoch.0, &request).unwrap().plain.digest()
        );
    }
}
