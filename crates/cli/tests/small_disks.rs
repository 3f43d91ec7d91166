//! Servers on real file systems of 100 MB, which their own data or another program fills.

#![allow(clippy::unwrap_used, reason = "helpers fail their tests by panicking")]

mod common;

use std::fs::File;
use std::io::Write as _;
use std::process::Command;
use std::time::{Duration, Instant};

use common::*;
use shoal_client::{Client, Write};
use shoal_import::source::Memory;
use shoal_local::{Cluster, Plan};
use shoal_protocol::Error;
use shoal_protocol::status::ClusterStatus;
use shoal_types::Dtype;
use tempfile::TempDir;

const NODES: i64 = 1000;
/// A rewrite of every row is then one megabyte.
const WIDE: u32 = 256;

/// Three servers with a disk each, and the last rewrite that they acknowledged.
struct SmallDisks {
    cluster: Cluster,
    client: Client,
    version: u8,
}

/// Runs the calling test again in namespaces of its own, where it may mount file systems without root.
fn on_small_disks(retention: &str, test: impl FnOnce(&mut SmallDisks)) {
    let unshare = || {
        let mut command = Command::new("unshare");
        command.args(["--user", "--map-root-user", "--mount"]);
        command
    };
    if let Some(dir) = std::env::var_os("SMALL_DISKS_DIR") {
        let mut plan = Plan::new(SHOAL, dir, 3);
        plan.settings = vec!["--retention".into(), retention.into()];
        test(&mut SmallDisks::start(plan));
    } else if unshare().arg("true").status().is_ok_and(|status| status.success()) {
        let (dir, thread) = (TempDir::new().unwrap(), std::thread::current());
        let mut again = unshare();
        again.arg(std::env::current_exe().unwrap()).args([thread.name().unwrap(), "--exact"]);
        assert!(again.env("SMALL_DISKS_DIR", dir.path()).status().unwrap().success());
    } else {
        eprintln!("skipped: this system does not allow user namespaces");
    }
}

fn rows(version: u8) -> Vec<u8> {
    vec![version; NODES as usize * WIDE as usize * 4]
}

impl SmallDisks {
    fn start(plan: Plan) -> Self {
        let mut cluster = Cluster::stopped(plan).unwrap();
        for server in cluster.servers() {
            std::fs::create_dir(&server.data).unwrap();
            let mut mount = Command::new("mount");
            mount.args(["-t", "tmpfs", "-o", "size=100m", "small"]).arg(&server.data);
            assert!(mount.status().unwrap().success());
        }
        cluster.restart_all().unwrap();
        let (ids, src, dst) = (Vec::from_iter(0..NODES), vec![0], vec![1]);
        let source = Memory { ids, x: rows(0), dim: WIDE, dtype: Dtype::Float32, src, dst };
        shoal_import::import(cluster.address(), &source, &Default::default()).unwrap();
        let options = shoal_client::Options { timeout: PATIENCE, ..Default::default() };
        let client = Client::connect(cluster.address(), options).unwrap();
        let disks = Self { cluster, client, version: 0 };
        disks.wait_until_healthy();
        disks
    }

    /// Rewrites every row, and sends the write again until its outcome is known.
    fn rewrite(&mut self) -> Result<(), Error> {
        let (ids, x) = (Vec::from_iter(0..NODES), rows(self.version.wrapping_add(1)));
        let key = format!("{:?}", Instant::now());
        let write = Write { ids: &ids, x: &x, key: Some(&key), ..Default::default() };
        let mut outcome = self.client.write(&write, &BRIEFLY);
        if matches!(outcome, Err(Error::WriteInDoubt { .. })) {
            outcome = self.client.write(&write, &CALL);
        }
        outcome.map(|_| self.version = self.version.wrapping_add(1))
    }

    fn assert_rows_are_the_last_acknowledged(&self) {
        let batch = self.client.features(&Vec::from_iter(0..NODES), &CALL).unwrap();
        assert!(*batch.x == rows(self.version));
    }

    fn status(&self) -> Option<ClusterStatus> {
        let output = shoal(&["status", "--json", "--cluster", self.cluster.address()]);
        serde_json::from_slice(&output.stdout).ok()
    }

    fn wait_until_healthy(&self) {
        eventually("the cluster is healthy", || self.status().is_some_and(|status| status.healthy));
    }
}

#[test]
fn writes_are_refused_before_the_disks_are_full_and_go_on_once_old_rows_expire() {
    on_small_disks("2s", |disks| {
        // Each pin keeps a megabyte of rows, however soon epochs expire.
        let mut pins = Vec::new();
        let refusal = loop {
            match disks.rewrite() {
                Ok(()) => pins.push(format!("pin-{}", pins.len())),
                Err(refusal) => break refusal,
            }
            let newest = disks.client.snapshot(shoal_client::At::Newest, &CALL).unwrap();
            newest.pin(pins.last().unwrap(), &CALL).unwrap();
        };
        assert!(refusal.to_string().contains("nearly full"), "{refusal}");
        eventually("the disks stay full", || {
            disks.rewrite().is_err() && disks.status().is_some_and(|status| !status.healthy)
        });
        disks.assert_rows_are_the_last_acknowledged();

        disks.cluster.kill_all();
        (0..3).for_each(|server| disks.cluster.restart(server).unwrap());
        disks.assert_rows_are_the_last_acknowledged();
        pins.iter().for_each(|pin| disks.client.unpin(pin, &CALL).unwrap());
        eventually("writes are accepted again", || disks.rewrite().is_ok());
        disks.wait_until_healthy();
        disks.assert_rows_are_the_last_acknowledged();
    });
}

#[test]
fn a_dead_server_does_not_fill_the_others_and_copies_afresh_when_it_returns() {
    on_small_disks("1s", |disks| {
        disks.cluster.kill(2);
        // One and a half times what a disk holds.
        for _ in 0..150 {
            eventually("a write is accepted", || disks.rewrite().is_ok());
            std::thread::sleep(Duration::from_millis(100));
        }
        disks.cluster.restart(2).unwrap();
        disks.wait_until_healthy();
        assert!(
            std::fs::read_to_string(&disks.cluster.servers()[2].log).unwrap().contains("copying")
        );
        disks.cluster.kill(0);
        disks.assert_rows_are_the_last_acknowledged();
    });
}

#[test]
fn servers_restart_and_serve_reads_on_disks_that_another_program_has_filled() {
    on_small_disks("10m", |disks| {
        disks.rewrite().unwrap();
        let data = Vec::from_iter(disks.cluster.servers().iter().map(|server| server.data.clone()));
        eventually("space is held back", || data.iter().all(|data| data.join("ballast").exists()));
        disks.cluster.kill_all();
        for data in &data {
            let mut filler = File::create(data.join("filler")).unwrap();
            while filler.write_all(&[1; 1 << 16]).is_ok() {}
        }
        (0..3).for_each(|server| disks.cluster.restart(server).unwrap());
        disks.assert_rows_are_the_last_acknowledged();
        assert!(disks.rewrite().is_err());

        data.iter().for_each(|data| std::fs::remove_file(data.join("filler")).unwrap());
        eventually("writes are accepted again", || disks.rewrite().is_ok());
        disks.assert_rows_are_the_last_acknowledged();
    });
}
