//! A server that has far less memory than what it must catch up with, or than its rows.

use crate::common::*;
use rustix::process::Resource;
use shoal_check::MemoryLimit;
use shoal_client::admin::Admin;
use shoal_client::{Client, Options, Write};
use shoal_import::source::Memory;
use shoal_injector::set_limit;
use shoal_local::{Cluster, Plan};
use shoal_types::Dtype;

/// A row is 4 KiB, and a write 4 MiB.
const WIDE: u32 = 1024;
const WRITE_ROWS: i64 = 1024;
const WRITES: i64 = 96;
const LIMIT_BYTES: u64 = 128 << 20;

fn rows(write: i64) -> Vec<u8> {
    (0..WRITE_ROWS).flat_map(|row| [write as u8, row as u8].repeat(2 * WIDE as usize)).collect()
}

/// The second half of the writes replaces the rows of the first.
fn ids(write: i64) -> Vec<i64> {
    (0..WRITE_ROWS).map(|row| write % (WRITES / 2) * WRITE_ROWS + row).collect()
}

#[test]
fn a_server_catches_up_with_three_times_its_memory_and_serves_more_rows_than_fit() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = Cluster::start(Plan::new(SHOAL, dir.path(), 3)).unwrap();
    let (src, dst) = (vec![0], vec![1]);
    let source = Memory { ids: ids(0), x: rows(0), dim: WIDE, dtype: Dtype::Float32, src, dst };
    shoal_import::import(cluster.address(), &source, &Default::default()).unwrap();
    cluster.wait_until_ready().unwrap();
    let options = Options { timeout: PATIENCE, cache_bytes: Some(0), ..Options::default() };
    let client = Client::connect(cluster.address(), options).unwrap();

    cluster.kill(2);
    for write in 1..WRITES {
        client
            .write(&Write { ids: &ids(write), x: &rows(write), ..Default::default() }, &CALL)
            .unwrap();
    }
    cluster.restart(2).unwrap();
    let limit = MemoryLimit::impose(cluster.pid(2).unwrap(), LIMIT_BYTES).unwrap();
    let server = cluster.servers()[2].address.clone();
    let is_ready = || matches!(shoal_local::http_get(&server, "/ready"), Ok((200, _)));
    eventually("it has caught up", || limit.has_ended() || is_ready());
    assert!(!limit.has_ended(), "it used {} MiB", limit.lift() >> 20);

    // Every read now needs it, for a majority or for the rows themselves.
    cluster.kill(0);
    for write in WRITES / 2..WRITES {
        assert!(*client.features(&ids(write), &CALL).unwrap().x == rows(write));
    }
    assert!(limit.lift() <= LIMIT_BYTES);
}

#[test]
fn status_counts_the_whole_process_and_the_rows_that_do_not_fit() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(Plan::new(SHOAL, dir.path(), 1)).unwrap();
    let (ids, x) = ((0..24).flat_map(ids).collect(), (0..24).flat_map(rows).collect());
    let source = Memory { ids, x, dim: WIDE, dtype: Dtype::Float32, src: vec![0], dst: vec![1] };
    shoal_import::import(cluster.address(), &source, &Default::default()).unwrap();
    let admin = Admin::new(cluster.address(), &Default::default()).unwrap();
    let reported = || admin.status().unwrap().servers[0].memory_bytes;
    let pid = cluster.pid(0).unwrap();
    let resident = || {
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        let kibibytes = status.split_once("VmRSS:").unwrap().1.split_whitespace().next();
        kibibytes.unwrap().parse::<u64>().unwrap() << 10
    };
    eventually("status agrees with the kernel", || {
        let resident = resident();
        resident > 96 << 20 && reported().abs_diff(resident) < resident / 50
    });

    set_limit(pid, Resource::Rss, Some(64 << 20)).unwrap();
    eventually("the rows have left memory, and still count", || {
        reported() > resident() + (64 << 20)
    });
}
