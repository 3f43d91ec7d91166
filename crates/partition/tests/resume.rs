//! A second run goes on from what the first left, if that is whole and of the same input.
#![allow(clippy::unwrap_used)]

mod common;

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use common::{Setup, Steps, build, generated, is_empty, skewed};
use shoal_graph::Manifest;
use shoal_partition::source::{EdgeSink, Memory, NodeSink, Shape, Source};
use shoal_partition::{Error, Options, Result, Silent, Step};
use shoal_workload::Shape::{Flat, Payments};

const ALL: [Step; 4] = [Step::ReadNodes, Step::ReadEdges, Step::SortEdges, Step::Partition];

fn within(scratch: &Path) -> Options {
    Options { scratch: scratch.to_owned(), ..Options::default() }
}

/// The steps that planning takes, and the files that are then built.
fn import(setup: &Setup<'_>) -> Result<(Vec<Step>, Vec<Manifest>)> {
    let steps = Steps::default();
    let built = build(&setup.try_plan(&steps)?, &Silent, |_| {})?;
    Ok((steps.0.into_inner(), built))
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
    let steps_of =
        |source: &dyn Source, options| import(&Setup::new(source, 3, &options)).unwrap().0;
    let first = Setup::new(&source, 3, &options);
    let (steps, expected) = import(&first).unwrap();
    assert_eq!(steps, ALL);
    first.scratch.keep();

    assert_eq!(steps_of(&generated(Flat, 30_000, 60_000), options.clone()), ALL);
    assert_eq!(steps_of(&source, Options { directed: true, ..options.clone() }), ALL);
    let second = Setup::new(&source, 3, &options);
    assert_eq!(import(&second).unwrap(), (vec![], expected));
    // The folder is taken, so a third run at the same time must make its own.
    assert_eq!(steps_of(&source, options.clone()), ALL);
    drop(second);
    assert!(is_empty(scratch.path()));
}

#[test]
fn a_damaged_file_is_reported_as_lost_and_a_new_start_makes_it_again() {
    let (source, scratch) = (generated(Payments, 30_000, 60_000), tempfile::tempdir().unwrap());
    let options = within(scratch.path());
    let mut setup = Setup::new(&source, 3, &options);
    let expected = import(&setup).unwrap();
    for file in ["stage-2", "stage-9", "Members/0", "PlainLists/1", "Directory/2", "RowHandles-0/3"]
    {
        flip_a_bit(setup.scratch.keep().join(file));
        setup = Setup::new(&source, 3, &options);
        assert!(matches!(import(&setup), Err(Error::Lost(_))), "{file}");
        setup.scratch.clear().unwrap();
        assert_eq!(import(&setup).unwrap(), expected, "{file}");
    }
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
    let setup = Setup::new(&source, 2, &options);
    let plan = setup.plan();
    source.1.store(true, Ordering::Relaxed);
    let error = build(&plan, &Silent, |_| panic!("a partition was built")).unwrap_err();
    assert!(error.to_string().contains("changed while it was being imported"), "{error}");
}
