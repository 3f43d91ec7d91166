//! A second run goes on from what the first left, if that is whole and of the same input.
#![allow(clippy::unwrap_used)]

mod common;

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use common::{Steps, build, generated, is_empty, manifests, skewed};
use shoal_partition::source::{EdgeSink, Memory, NodeSink, Shape, Source};
use shoal_partition::{Error, Options, Plan, Result, Silent, Step};
use shoal_workload::Shape::{Flat, Payments};

const ALL: [Step; 4] = [Step::ReadNodes, Step::ReadEdges, Step::SortEdges, Step::Partition];

fn within(scratch: &Path) -> Options {
    Options { scratch: scratch.to_owned(), ..Options::default() }
}

fn steps_of<'a>(source: &'a dyn Source, options: &'a Options) -> (Plan<'a>, Vec<Step>) {
    let steps = Steps::default();
    (Plan::new(source, 3, options, &steps).unwrap(), steps.0.into_inner())
}

fn flip_a_bit(path: PathBuf) {
    let mut bytes = std::fs::read(&path).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    std::fs::write(path, bytes).unwrap();
}

#[test]
fn a_suspended_plan_is_taken_up_without_reading_the_input() {
    let (source, scratch) = (generated(Payments, 30_000, 60_000), tempfile::tempdir().unwrap());
    let options = within(scratch.path());
    let (first, steps) = steps_of(&source, &options);
    let expected = manifests(&first);
    assert_eq!(steps, ALL);
    first.suspend().unwrap();

    assert_eq!(steps_of(&generated(Flat, 30_000, 60_000), &options).1, ALL);
    assert_eq!(steps_of(&source, &Options { directed: true, ..options.clone() }).1, ALL);
    let (second, steps) = steps_of(&source, &options);
    assert_eq!((steps, manifests(&second)), (vec![], expected));
    // The folder is taken, so a third run at the same time must make its own.
    assert_eq!(steps_of(&source, &options).1, ALL);
    drop(second);
    assert!(is_empty(scratch.path()));
}

#[test]
fn a_damaged_file_is_reported_as_lost_and_a_new_start_makes_it_again() {
    let (source, scratch) = (generated(Payments, 30_000, 60_000), tempfile::tempdir().unwrap());
    let options = within(scratch.path());
    let (mut plan, _) = steps_of(&source, &options);
    let expected = manifests(&plan);
    for file in ["stage-3", "stage-9", "Members/0", "PlainLists/1", "Directory/2", "RowHandles-0/3"]
    {
        flip_a_bit(plan.suspend().unwrap().join(file));
        let resumed =
            Plan::new(&source, 3, &options, &Silent).and_then(|it| build(&it, &Silent, |_| {}));
        assert!(matches!(resumed, Err(Error::Lost(_))), "{file}");
        let steps;
        (plan, steps) = steps_of(&source, &options);
        assert_eq!((&steps[..], &manifests(&plan)), (&ALL[..], &expected), "{file}");
    }
    // The stage that read the nodes needs no other's files, and so is just run again.
    flip_a_bit(plan.suspend().unwrap().join("stage-2"));
    let (plan, steps) = steps_of(&source, &options);
    assert_eq!((&steps[..], &manifests(&plan)), (&ALL[..1], &expected));
}

/// One graph until it is switched, and then another.
struct Fickle([Memory; 2], AtomicBool);

impl Fickle {
    fn now(&self) -> &Memory {
        &self.0[usize::from(self.1.load(Ordering::Relaxed))]
    }
}

impl Source for Fickle {
    fn shape(&self) -> Shape {
        self.now().shape()
    }
    fn identity(&self) -> Option<u64> {
        None
    }
    fn read_nodes(&self, chunk: usize, each: NodeSink<'_>) -> Result<()> {
        self.now().read_nodes(chunk, each)
    }
    fn read_edges(&self, chunk: usize, each: EdgeSink<'_>) -> Result<()> {
        self.now().read_edges(chunk, each)
    }
}

#[test]
fn rows_that_change_after_they_were_checked_are_not_built() {
    assert_noticed(|graph| graph.x[50] ^= 1);
    // Each row's handle is found by its position, so the same rows in another order are a change too.
    assert_noticed(|graph| {
        graph.ids.rotate_left(1);
        graph.x.rotate_left(6);
    });
}

fn assert_noticed(change: fn(&mut Memory)) {
    let mut graphs = [skewed(100, 300), skewed(100, 300)];
    change(&mut graphs[1]);
    let (source, options) = (Fickle(graphs, AtomicBool::new(false)), Options::default());
    let plan = Plan::new(&source, 2, &options, &Silent).unwrap();
    source.1.store(true, Ordering::Relaxed);
    let error = build(&plan, &Silent, |_| panic!("a partition was built")).unwrap_err();
    assert!(error.to_string().contains("changed while it was being imported"), "{error}");
}
