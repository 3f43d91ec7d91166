//! Any number of workers build the same files, even if they are killed, and name the same row of bad input.
#![allow(clippy::unwrap_used)]

mod common;

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;

use common::{generated, manifests, skewed};
use parking_lot::Mutex;
use shoal_generated::{GeneratedWithTimes, GeneratedWithTypes};
use shoal_graph::Manifest;
use shoal_partition::source::{Columns, Input, Span, Tables};
use shoal_partition::{
    Batch, Built, Chore, Crew, Done, Error, FrameSink, Held, Job, Options, Order, Peers, Plan,
    Result, Silent, Site, TimeOptions, Worker,
};
use shoal_types::{Dtype, GraphId, PartitionId, Repeats};
use shoal_workload::Shape::{Hub, Payments};
use shoal_workload::{Timeline, Typed};
use tempfile::TempDir;

const PARTITIONS: u32 = 5;

/// Workers that each have a folder, and run one after another. A third of the tasks are done away from their files, and
/// some of those are done at home too, in vain.
struct Folders<'a> {
    job: &'a Job<'a>,
    folders: Vec<TempDir>,
    /// The worker that is killed in every stage, after it has written its files and before it has reported them.
    victim: Option<usize>,
    room_bytes: u64,
    built: Mutex<BTreeMap<PartitionId, Manifest>>,
    /// The last of a sequence of random numbers.
    dice: Mutex<u64>,
}

struct Others<'a>(&'a [TempDir]);

impl Peers for Others<'_> {
    /// The files come in the opposite order to a single worker's.
    fn fetch(&self, files: &[Held], buckets: &[u32], each: FrameSink<'_>) -> Result<()> {
        let mut frame = Vec::new();
        for Held { worker, set, tasks } in files.iter().rev() {
            for (&task, &bucket) in
                tasks.iter().rev().flat_map(|task| buckets.iter().map(move |it| (task, it)))
            {
                let path = shoal_spill::path(self.0[*worker].path(), set, task);
                let mut file = shoal_spill::Reader::open(&path, bucket).unwrap();
                while file.next(&mut frame).unwrap() {
                    each(task, bucket, &frame)?;
                }
            }
        }
        Ok(())
    }
}

impl Folders<'_> {
    fn roll(&self, sides: usize) -> usize {
        let mut dice = self.dice.lock();
        *dice = shoal_types::mix(dice.wrapping_add(1));
        *dice as usize % sides
    }

    /// Runs tasks on a worker, as one batch.
    fn work(
        &self,
        order: &Order,
        own: usize,
        tasks: &[u32],
        deliver: &(dyn Fn(Built<'_>) -> Result<()> + Sync),
    ) -> Vec<(u32, usize, Result<Vec<u8>>)> {
        let worker = Worker { job: self.job, folder: self.folders[own].path(), number: Some(own) };
        let (shift, batch) = (worker.begin(order, tasks.len()).unwrap(), Batch::new(tasks));
        let run = |&task| shift.run(task, Some((&Others(&self.folders), &batch)), deliver);
        tasks.iter().map(|task| (*task, own, run(task))).collect()
    }
}

impl Crew for Folders<'_> {
    fn run(&self, order: &Order, chores: &[Chore], done: Done<'_>) -> Result<()> {
        let deliver = |built: Built<'_>| {
            self.built.lock().insert(built.manifest.partition, built.manifest.clone());
            Ok(())
        };
        let workers = self.folders.len();
        let (mut hands, mut outcomes) = (vec![[vec![], vec![]]; workers], Vec::new());
        for &Chore { number, home, .. } in chores {
            let home = home.unwrap_or(number as usize % workers);
            let worker = if self.roll(3) == 0 { self.roll(workers) } else { home };
            hands[worker][0].push(number);
            if worker != home && self.roll(2) == 0 {
                hands[home][1].push(number);
            }
        }
        for (own, folder) in self.folders.iter().enumerate() {
            Worker { job: self.job, folder: folder.path(), number: Some(own) }.tidy(order);
        }
        for (own, (folder, [tasks, in_vain])) in self.folders.iter().zip(hands).enumerate() {
            self.work(order, own, &in_vain, &|_| Ok(()));
            if self.victim == Some(own) {
                let files = || {
                    Vec::from_iter(
                        fs::read_dir(folder)
                            .unwrap()
                            .flat_map(|set| fs::read_dir(set.unwrap().path()).unwrap())
                            .map(|it| it.unwrap().path()),
                    )
                };
                let before = files();
                self.work(order, own, &tasks, &|_| Ok(()));
                for file in files().into_iter().filter(|it| !before.contains(it)) {
                    let file = fs::File::options().write(true).open(file).unwrap();
                    file.set_len(file.metadata().unwrap().len() / 2).unwrap();
                }
            }
            outcomes.extend(self.work(order, own, &tasks, &deliver));
        }
        outcomes.sort_by_key(|it| it.0);
        outcomes.into_iter().try_for_each(|(task, own, it)| it.map(|it| done(own, task, it)))
    }

    fn room_bytes(&self) -> u64 {
        self.room_bytes
    }

    fn cores(&self) -> usize {
        self.folders.len()
    }
}

/// The fingerprint and the files that so many workers make.
fn import(
    input: &Input<'_>,
    options: &Options,
    (workers, victim, room_bytes): (usize, Option<usize>, u64),
) -> Result<(u64, Vec<Manifest>)> {
    let site = Arc::new(Site::open(input.clone(), PARTITIONS, options)?);
    let folders = (0..workers).map(|_| tempfile::tempdir().unwrap()).collect();
    let (built, dice) = Default::default();
    let crew = Folders { job: &site.job, folders, victim, room_bytes, built, dice };
    let plan = Plan::at(Arc::clone(&site), Some(&crew), &Silent)?;
    let all = Vec::from_iter((0..PARTITIONS).map(PartitionId));
    plan.build::<Error>(GraphId(1), &all, &Silent, |_| panic!("a crew delivers by itself"))?;
    let take = || std::mem::take(&mut *crew.built.lock()).into_values();
    let mut built = Vec::from_iter(take());
    if let Some(names) = plan.names() {
        names.build::<Error>(GraphId(2), &all, &Silent, |_| panic!("a crew delivers by itself"))?;
        built.extend(take());
    }
    Ok((plan.fingerprint(), built))
}

/// A manifest has a checksum of every file.
fn assert_workers_change_no_byte<'a>(input: impl Into<Input<'a>>, options: &Options) {
    let input = input.into();
    let alone = Plan::new(input.clone(), PARTITIONS, options, &Silent).unwrap();
    let mut expected = (alone.fingerprint(), manifests(&alone));
    for (names, partition) in alone.names().into_iter().cycle().zip(0..PARTITIONS) {
        let built = Mutex::new(&mut expected.1);
        let keep = |it: Built<'_>| {
            built.lock().push(it.manifest.clone());
            Ok::<_, Error>(())
        };
        names.build(GraphId(2), &[PartitionId(partition)], &Silent, keep).unwrap();
    }
    for crew in [(2, None, u64::MAX), (3, Some(1), 1), (11, None, 2 << 20)] {
        assert!(import(&input, options, crew).unwrap() == expected, "{crew:?}");
    }
}

#[test]
fn a_plain_graph() {
    let options = Options { directed: true, repeats: Repeats::Merge, ..Options::default() };
    assert_workers_change_no_byte(&generated(Hub, 10_000, 270_000), &options);
}

#[test]
fn a_graph_with_types() {
    let source = GeneratedWithTypes::new(
        &Typed(generated(Payments, 5_000, 100_000).0),
        Some(Timeline::REFERENCE),
        Dtype::Float32,
    );
    assert_workers_change_no_byte(source.input(), &Options::default());
}

#[test]
fn a_history_whose_idle_nodes_are_dropped() {
    let source = GeneratedWithTimes::new(generated(Payments, 2_000, 70_000).0, Timeline::HISTORY);
    let [window, row_step] = ["864000000", "86400000"].map(|it| it.parse::<Span>().ok());
    let time = TimeOptions { window, row_step, drop_idle: true, ..TimeOptions::default() };
    assert_workers_change_no_byte(&source, &Options { time, ..Options::default() });
}

#[test]
fn a_graph_with_string_ids_and_no_table_of_nodes() {
    let (folder, graph) = (tempfile::tempdir().unwrap(), skewed(9_000, 70_000));
    for (file, edges) in Vec::from_iter(graph.src.iter().zip(&graph.dst)).chunks(9_000).enumerate()
    {
        let lines =
            edges.iter().enumerate().map(|(at, (src, dst))| format!("n{src},n{dst},{at}\n"));
        fs::write(
            folder.path().join(format!("{file}.csv")),
            "src,dst,t\n".to_owned() + &String::from_iter(lines),
        )
        .unwrap();
    }
    let columns = Columns { time: Some("t".into()), ..Columns::default() };
    let source = Tables::open_graph(None, folder.path().to_str().unwrap(), columns).unwrap();
    assert_workers_change_no_byte(&source, &Options::default());
}

#[test]
fn the_first_bad_row_is_named_by_any_number_of_workers() {
    let (mut source, options) = (skewed(40_000, 100_000), Options::default());
    (50_000..100_000).step_by(7).for_each(|edge| source.dst[edge] = 2 * edge as i64 + 1);
    for workers in [1, 3, 8] {
        let said =
            import(&Input::from(&source), &options, (workers, None, 1)).unwrap_err().to_string();
        assert!(said.starts_with("edges, row 50000: dst is 100001, which is not"), "{said}");
    }
}
