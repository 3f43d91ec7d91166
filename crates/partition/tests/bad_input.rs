//! What is wrong with a graph is said with its place, and leaves no file behind. What is wrong with
//! Parquet is tested with pyarrow's own files, in `python/tests/test_import.py`.
#![allow(clippy::unwrap_used)]

mod common;

use common::{is_empty, skewed};
use shoal_partition::source::Memory;
use shoal_partition::{Options, Plan, Silent};

fn complaint(partitions: u32, spoil: impl Fn(&mut Memory)) -> String {
    let (mut source, scratch) = (skewed(40_000, 100_000), tempfile::tempdir().unwrap());
    spoil(&mut source);
    let options = Options { scratch: scratch.path().to_owned(), ..Options::default() };
    let error = Plan::new(&source, partitions, &options, &Silent).err().unwrap();
    assert!(is_empty(scratch.path()));
    error.to_string()
}

#[test]
fn a_negative_id() {
    let said = complaint(2, |source| source.ids[20_001] = -3);
    assert_eq!(said, "nodes, row 20001: the id -3 is negative. Use ids from 0 up.");
}

#[test]
fn a_node_listed_twice() {
    assert_eq!(
        complaint(2, |source| source.ids[39_000] = 4),
        "nodes, row 39000: node 4 is listed twice, first at nodes, row 4. Keep one row for each node."
    );
}

#[test]
fn the_first_of_many_edges_to_nowhere() {
    let said = complaint(2, |source| {
        source.dst[50_000] = 1;
        source.src[50_001..].fill(3);
    });
    assert!(
        said.starts_with("edges, row 50000: dst is 1, which is not among the nodes."),
        "{said}"
    );
}

#[test]
fn no_nodes_or_no_partitions() {
    assert!(complaint(2, |source| source.ids.clear()).contains("there are no rows"));
    assert!(complaint(0, |_| {}).starts_with("--partitions: 0 is not from 1 to"));
}
