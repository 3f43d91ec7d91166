//! Edges and idle nodes leave in the same epoch on every replica, even one that missed a whole window.

use shoal_client::{At, Client, Options, Sample, Write};
use shoal_import::source::{EdgeColumns, Memory, MemoryWithData};
use shoal_local::{Cluster, Plan};
use shoal_oracle::timed::{self, Activity, History, Oracle, Request, Rules};
use shoal_protocol::Error;
use shoal_types::{Dtype, mix};

use crate::common::{CALL, PATIENCE, SHOAL, WAIT_FOR_CERTAINTY, digest_of, with_wait};

const WINDOW: i64 = 100;
const NODES: i64 = 300;

/// A cluster that drops idle nodes, and what it should hold.
struct Run {
    cluster: Cluster,
    history: Option<History>,
    activity: Activity,
    writes: u64,
}

/// This many edges, each at its own time from `first` on. Their ends are few enough for some to be idle.
fn edges(first: i64, count: i64) -> [Vec<i64>; 3] {
    let ends = |salt: u64| {
        (first..first + count).map(|at| (mix(at as u64 ^ salt) % NODES as u64) as i64).collect()
    };
    [ends(1 << 40), ends(1 << 41), (first..first + count).collect()]
}

impl Run {
    fn start(dir: &std::path::Path, directed: bool) -> Self {
        let mut plan = Plan::new(SHOAL, dir, 3);
        plan.settings = vec!["--retention=2s".into()];
        let cluster = Cluster::start(plan).unwrap();
        let ([src, dst, time], ids) = (&edges(0, 2 * WINDOW), &Vec::from_iter(0..NODES));
        let x = &vec![1; 4 * ids.len()];
        let graph = Memory {
            ids: ids.clone(),
            x: x.clone(),
            dim: 1,
            dtype: Dtype::Float32,
            src: src.clone(),
            dst: dst.clone(),
        };
        let mut source = MemoryWithData {
            graph,
            columns: EdgeColumns { time: true, ..EdgeColumns::default() },
            edges: Default::default(),
            row_times: Vec::new(),
        };
        source.edges.times.clone_from(time);
        let mut options = shoal_import::Options { partitions: Some(4), ..Default::default() };
        options.build.directed = directed;
        options.build.time.window = Some(WINDOW.to_string().parse().unwrap());
        options.build.time.drop_idle = true;
        shoal_import::import(cluster.address(), &source, &options).unwrap();
        let rules = Rules { directed, window: Some(WINDOW), row_step: 1 };
        let history = History::imported(
            &timed::Write { src, dst, time, ids, x, ..Default::default() },
            rules,
        )
        .unwrap();
        Self { cluster, activity: Activity::of(&history, 4), history: Some(history), writes: 0 }
    }

    fn client(&self) -> Client {
        Client::connect(self.cluster.address(), Options { timeout: PATIENCE, ..Options::default() })
            .unwrap()
    }

    /// Makes writes that each move the clock on by a tenth of the window, and returns their client.
    fn write(&mut self, count: usize) -> Client {
        let (client, history) = (self.client(), self.history.as_mut().unwrap());
        for _ in 0..count {
            self.writes += 1;
            let [src, dst, time] = &edges(history.clock() + 1, WINDOW / 10);
            let (ids, x) = (&src[..1], &(self.writes as u32).to_le_bytes());
            let write = Write { src, dst, time, ids, x, create_missing: true, ..Write::default() };
            let epoch = client.write(&write, &CALL).unwrap().epoch.0;
            let write = timed::Write { src, dst, time, ids, x, ..Default::default() };
            self.activity.apply(history, epoch, &write).unwrap();
        }
        client
    }

    /// Checks which nodes exist now, and their lists and rows. Each read may go to any replica that is up.
    fn check(&mut self, client: &Client) {
        let (history, all) = (self.history.take().unwrap(), Vec::from_iter(0..NODES));
        let (seeds, idle): (Vec<i64>, Vec<i64>) =
            all.iter().partition(|&&id| self.activity.exists(&history, id));
        assert!(seeds.len() > 50 && idle.len() > 50);
        let oracle = Oracle::new(history);
        for seed in 0..10 {
            match client.features(&all, &CALL) {
                Err(Error::UnknownNode { mut ids, .. }) => {
                    ids.sort_unstable();
                    assert_eq!(ids, idle);
                }
                other => panic!("{:?}", other.err()),
            }
            let sample =
                Sample { seeds: &seeds, fanouts: &[-1], seed, features: true, ..Sample::default() };
            let batch = client.sample(&sample, &CALL).unwrap();
            let request = Request { seeds: &seeds, fanouts: &[-1], seed, ..Request::default() };
            assert!(
                digest_of(&batch) == oracle.sample(batch.epoch.0, &request).unwrap().plain.digest()
            );
        }
        let key = format!("to an idle node, after {} writes", self.writes);
        let key = Some(&*key);
        let write =
            Write { src: &seeds[..1], dst: &idle[..1], time: &[0], key, ..Write::default() };
        // Only a gateway that a busy machine has stalled for long may leave the outcome in doubt.
        let outcome = (0..5).find_map(|_| match with_wait(|| client.write(&write, &CALL)) {
            (Err(Error::WriteInDoubt { .. }), took) if took >= WAIT_FOR_CERTAINTY => None,
            (outcome, _) => Some(outcome),
        });
        assert!(
            matches!(&outcome, Some(Err(Error::UnknownNode { ids, .. })) if ids[..] == idle[..1]),
            "{outcome:?}"
        );
        self.history = Some(oracle.into_history());
    }
}

fn a_server_returns_after_its_whole_window_has_passed(directed: bool) {
    let dir = tempfile::tempdir().unwrap();
    let mut run = Run::start(dir.path(), directed);
    run.check(&run.client());
    let client = run.write(5);
    client.snapshot(At::Newest, &CALL).unwrap().pin("early", &CALL).unwrap();
    let seeds = edges(2 * WINDOW, 1)[0].clone();
    let pinned = |client: &Client| {
        let sample =
            Sample { seeds: &seeds, fanouts: &[-1, -1, -1], features: true, ..Sample::default() };
        digest_of(
            &client.snapshot(At::Pin("early"), &CALL).unwrap().sample(&sample, &CALL).unwrap(),
        )
    };
    let before = pinned(&client);

    // Each server in turn is away for three windows, and the second also loses its disk.
    for away in 0..3 {
        run.cluster.kill(away);
        if away == 1 {
            run.cluster.wipe(away).unwrap();
        }
        let client = run.write(30);
        run.check(&client);
        assert!(pinned(&client) == before);
        run.cluster.restart(away).unwrap();
        run.cluster.wait_until_ready().unwrap();
        crate::common::eventually("the server has caught up", || {
            let status =
                crate::common::shoal(&["status", "--json", "--cluster", run.cluster.address()]);
            serde_json::from_slice::<serde_json::Value>(&status.stdout)
                .is_ok_and(|it| it["healthy"] == true)
        });
        run.check(&client);
    }
}

#[test]
fn a_server_returns_after_the_whole_window_of_an_undirected_graph_has_passed() {
    a_server_returns_after_its_whole_window_has_passed(false);
}

#[test]
fn a_server_returns_after_the_whole_window_of_a_directed_graph_has_passed() {
    a_server_returns_after_its_whole_window_has_passed(true);
}
