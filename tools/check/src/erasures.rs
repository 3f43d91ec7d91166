//! Erases nodes while the faults go on, in a graph of its own, and checks each promise about that.
//!
//! A round creates some nodes with planted rows and with edges to the *hubs*, pins an epoch, and erases those nodes and an
//! imported one. Meanwhile a writer gives them more edges, and readers with caches sample the hubs. So after each round the
//! hubs must have their imported neighbors, less the erased ones. What is amiss is recorded as an incident.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::RwLock;
use shoal_client::{
    At, Batch, Call, Client, Error, Options, Sample, Snapshot, Subgraphs, TimeRules, Write,
};
use shoal_generated::GeneratedWithTimes;
use shoal_import::source::Memory;
use shoal_workload::{Graph, Shape, Spec};

use crate::load::Recorder;
use crate::record::{Contents, Import};
use crate::timed::TIMELINE;

const GRAPH: &str = "erasures";
const HUBS: usize = 16;
const NEW_NODES: i64 = 5;
/// The planted rows begin with this, and have no other use for it.
const MARK: [u8; 16] = *b"a-row-to-forget!";
const DIM: u32 = 8;
/// Longer than any fault.
const PATIENCE: Duration = Duration::from_secs(240);
const PAUSE: Duration = Duration::from_millis(20);

pub struct Eraser<'a> {
    client: Client,
    /// These cache rows.
    readers: [Client; 2],
    recorder: &'a Recorder,
    hubs: Vec<i64>,
    /// The nodes of the present round, and those whose erasure has returned.
    doomed: RwLock<Vec<i64>>,
    gone: RwLock<HashSet<i64>>,
    is_over: AtomicBool,
}

/// Makes a call that may be repeated, through any fault.
fn insist<T>(call: impl Fn(&Call) -> Result<T, Error>) -> Result<T, Error> {
    let began = Instant::now();
    loop {
        match call(&Call::default()) {
            Err(
                Error::Unavailable { .. } | Error::WriteInDoubt { .. } | Error::ChangeInDoubt(_),
            ) if began.elapsed() < PATIENCE => thread::sleep(PAUSE),
            outcome => return outcome,
        }
    }
}

/// A batch's edges by their ends' ids, in order.
fn edges(batch: &Batch) -> Vec<[i64; 2]> {
    let (src, dst) = batch.edge_index.split_at(batch.edge_index.len() / 2);
    src.iter().zip(dst).map(|(&src, &dst)| [src, dst].map(|at| batch.n_id[at as usize])).collect()
}

impl<'a> Eraser<'a> {
    pub fn import(
        address: &str,
        seed: u64,
        is_timed: bool,
        recorder: &'a Recorder,
    ) -> Result<Self> {
        let graph = Spec {
            shape: Shape::Payments,
            nodes: 3000,
            edges: 20_000,
            dim: DIM,
            seed,
            rows: Default::default(),
        };
        let (directed, owners) = (seed % 4 == 3, Default::default());
        // Each server gets equally many replicas, so the other graph's decide whether the cluster is even.
        let partitions = address.split(',').count() as u32;
        let import = Import {
            graph,
            directed,
            merge: false,
            time: None,
            typed: false,
            removals: false,
            weights: false,
            partitions,
            owners,
        };
        let contents = import.contents()?;
        let x = contents.rows(graph.row_bytes());
        let Contents { src, dst, ids, .. } = contents;
        let hubs = ids[..HUBS].to_vec();
        let dialer = shoal_protocol::Dialer::from_environment()?;
        let mut options = shoal_import::Options {
            graph: GRAPH.into(),
            partitions: Some(partitions),
            dialer,
            ..Default::default()
        };
        (options.build.directed, options.build.stripe_bytes) = (directed, 4 * graph.edges);
        let source = Memory { ids, x, dim: DIM, dtype: shoal_types::Dtype::Float32, src, dst };
        match is_timed {
            true => shoal_import::import(
                address,
                &GeneratedWithTimes::new(Graph::new(graph)?, TIMELINE),
                &options,
            ),
            false => shoal_import::import(address, &source, &options),
        }
        .context("cannot import the graph for erasures")?;
        let connect = |always_teamwork| {
            let options = Options {
                graph: GRAPH.into(),
                cache_bytes: Some(16 << 20),
                same_host: false,
                always_teamwork,
                ..Options::default()
            };
            Client::connect(address, options)
        };
        let (doomed, gone, is_over) = Default::default();
        Ok(Self {
            client: connect(false)?,
            readers: [connect(false)?, connect(true)?],
            recorder,
            hubs,
            doomed,
            gone,
            is_over,
        })
    }

    /// Erases until the `faults` are over, and then searches the servers' `folders`.
    pub fn beside<T>(&self, faults: impl FnOnce() -> T, folders: &[PathBuf]) -> T {
        let report = |outcome: Result<()>| {
            outcome
                .err()
                .into_iter()
                .for_each(|it| self.recorder.incident(format!("with erasures: {it:#}")));
        };
        let outcome = thread::scope(|threads| {
            threads.spawn(|| report(self.erase()));
            threads.spawn(|| report(self.write()));
            for reader in &self.readers {
                threads.spawn(|| report(self.read(reader)));
            }
            let outcome = faults();
            self.is_over.store(true, Relaxed);
            outcome
        });
        report(self.finish(folders));
        outcome
    }

    fn sample(&self, fanouts: &'static [i32]) -> Sample<'_> {
        Sample { seeds: &self.hubs, fanouts, seed: 1, features: true, subgraphs: Subgraphs::Shared }
    }

    /// Gives some nodes planted rows if it `creates` them, and an edge to each hub.
    fn link(&self, nodes: &[i64], creates: bool, key: &str, call: &Call) -> Result<(), Error> {
        let (src, dst): (Vec<_>, Vec<_>) =
            nodes.iter().flat_map(|&it| self.hubs.iter().map(move |&hub| (it, hub))).unzip();
        let (ids, schema) = (if creates { nodes } else { &[] }, self.client.schema());
        let x = MARK.repeat(ids.len() * schema.row_bytes() / MARK.len());
        let time = vec![TIMELINE.span(); if schema.timed.is_some() { src.len() } else { 0 }];
        let edge_attr = MARK
            .into_iter()
            .cycle()
            .take(4 * src.len() * schema.attr_dim() as usize)
            .collect::<Vec<_>>();
        let e_id = vec![7; if schema.edge_ids() { src.len() } else { 0 }];
        let write = Write {
            src: &src,
            dst: &dst,
            ids,
            x: &x,
            time: &time,
            edge_attr: &edge_attr,
            e_id: &e_id,
            key: Some(key),
            ..Write::default()
        };
        self.client.write(&write, call).map(drop)
    }

    fn erase(&self) -> Result<()> {
        let (client, lists) =
            (&self.client, || insist(|call| self.client.sample(&self.sample(&[-1]), call)));
        let mut expected = edges(&lists()?);
        for round in (0..).take_while(|_| !self.is_over.load(Relaxed)) {
            let mut ids =
                Vec::from_iter((0..NEW_NODES).map(|it| i64::MAX - NEW_NODES * round - it));
            insist(|call| self.link(&ids, true, &format!("round {round}"), call))
                .context("cannot create nodes")?;
            self.doomed.write().clone_from(&ids);
            ids.extend(expected.iter().map(|it| it[0]).find(|it| !self.hubs.contains(it)));
            let pin = insist(|call| {
                client.unpin(GRAPH, call)?;
                let snapshot = client.snapshot(At::Newest, call)?;
                match snapshot.pin(GRAPH, call) {
                    Err(Error::EpochExpired(why) | Error::InvalidArgument(why)) => {
                        Err(Error::unavailable(why))
                    }
                    pinned => pinned.map(|()| snapshot),
                }
            })?;
            let before = self.replays(&pin)?;

            let erase = if round % 3 == 2 { Client::erase } else { Client::hide };
            let patient = Call { timeout: Some(PATIENCE + self.recorder.slack), ..Call::default() };
            let erasure = erase(client, "", &ids, &patient).context("cannot erase")?;
            ensure!(erasure.found == ids.len() as u64, "it found {} of {ids:?}", erasure.found);
            if round % 3 == 2 {
                self.gone.write().extend(&ids);
            }
            expected.retain(|it| !ids.contains(&it[0]));
            ensure!(
                edges(&lists()?) == expected,
                "after epoch {}, the hubs have other neighbors",
                erasure.epoch
            );
            match insist(|call| client.features(&ids, call)) {
                Err(Error::UnknownNode { ids: unknown, .. }) if unknown.len() == ids.len() => {}
                outcome => bail!(
                    "after epoch {}, {ids:?} are not all unknown: {:?}",
                    erasure.epoch,
                    outcome.err()
                ),
            }
            for (was, is) in before.into_iter().zip(self.replays(&pin)?) {
                let kept = was.filter(|it| !it.0.iter().any(|edge| ids.contains(&edge[0])));
                ensure!(
                    is == kept,
                    "after epoch {}, epoch {} gives {is:?} for {kept:?}",
                    erasure.epoch,
                    pin.epoch()
                );
            }
        }
        Ok(())
    }

    /// A small batch around each hub, as its edges and its rows, or `None` if it had a node that has been erased.
    #[expect(clippy::type_complexity, reason = "the edges, and the rows")]
    fn replays(&self, pin: &Snapshot) -> Result<Vec<Option<(Vec<[i64; 2]>, Vec<u8>)>>> {
        let replay = |seeds| match insist(|call| {
            pin.sample(&Sample { seeds, ..self.sample(&[3, 2]) }, call)
        }) {
            Ok(batch) => {
                Ok(Some((edges(&batch), batch.x.map(|it| it.to_vec()).unwrap_or_default())))
            }
            Err(Error::Erased { .. }) => Ok(None),
            Err(error) => Err(error).context("cannot replay"),
        };
        self.hubs.chunks(1).map(replay).collect()
    }

    fn write(&self) -> Result<()> {
        for number in (0..).take_while(|_| !self.is_over.load(Relaxed)) {
            let nodes = self.doomed.read().clone();
            match (!nodes.is_empty())
                .then(|| self.link(&nodes, false, &format!("edges {number}"), &Call::default()))
            {
                None
                | Some(
                    Ok(())
                    | Err(
                        Error::UnknownNode { .. }
                        | Error::Unavailable { .. }
                        | Error::WriteInDoubt { .. },
                    ),
                ) => thread::sleep(PAUSE),
                Some(Err(error)) => return Err(error).context("a write failed"),
            }
        }
        Ok(())
    }

    fn read(&self, client: &Client) -> Result<()> {
        let times = [TIMELINE.span(); HUBS];
        for number in (0..).take_while(|_| !self.is_over.load(Relaxed)) {
            let (gone, mut sample) = (self.gone.read().clone(), self.sample(&[-1]));
            if number % 2 == 1 && client.schema().timed.is_some() {
                sample.subgraphs = Subgraphs::AsOf(&times, TimeRules::default());
            }
            match client.sample(&sample, &Call::default()) {
                Ok(batch) => ensure!(
                    !batch.n_id.iter().any(|it| gone.contains(it)),
                    "a batch of epoch {} has an erased node",
                    batch.epoch
                ),
                Err(Error::Unavailable { .. }) => {}
                Err(error) => return Err(error).context("a live batch failed"),
            }
            thread::sleep(PAUSE);
        }
        Ok(())
    }

    fn finish(&self, folders: &[PathBuf]) -> Result<()> {
        let patient = Call { timeout: Some(PATIENCE + self.recorder.slack), ..Call::default() };
        let away =
            self.client.erase("", &self.doomed.read(), &patient).context("cannot finish")?.away;
        ensure!(away.is_empty(), "{away:?} are away, although the faults are over");
        folders.iter().try_for_each(|it| search(it))
    }
}

/// Fails if any file at or under a path has a planted row. A server may delete one meanwhile.
fn search(path: &Path) -> Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)
            .into_iter()
            .flatten()
            .flatten()
            .try_for_each(|it| search(&it.path()));
    }
    let bytes = if path.is_file() { fs::read(path).unwrap_or_default() } else { Vec::new() };
    let has_mark = bytes.windows(MARK.len()).any(|it| *it == MARK);
    ensure!(!has_mark, "{} has the row of an erased node", path.display());
    Ok(())
}
