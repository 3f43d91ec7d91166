//! Servers on real file systems of 100 MB, which their own data or another program fills.

#![allow(clippy::unwrap_used, reason = "helpers fail their tests by panicking")]

mod common;

use std::fs::File;
use std::io::Write as _;
use std::process::{Command, ExitCode};
use std::time::{Duration, Instant};

use common::*;
use libtest_mimic::Trial;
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
const NAMESPACES: [&str; 3] = ["--user", "--map-root-user", "--mount"];
/// Set in a process that has those namespaces, to the folder for its cluster.
const DIR_VARIABLE: &str = "SMALL_DISKS_DIR";

/// Three servers with a disk each, and the last rewrite that they acknowledged.
struct SmallDisks {
    cluster: Cluster,
    client: Client,
    version: u8,
}

fn main() -> ExitCode {
    let mount = ["mount", "-t", "tmpfs", "trial", "/tmp"];
    let can_mount = needs::works("unshare", &[&NAMESPACES[..], &mount].concat());
    let tests = [
        needs::test(
            writes_are_refused_before_the_disks_are_full_and_go_on_once_old_rows_expire,
            can_mount,
        ),
        needs::test(
            a_dead_server_does_not_fill_the_others_and_copies_afresh_when_it_returns,
            can_mount,
        ),
        needs::test(
            servers_restart_and_serve_reads_on_disks_that_another_program_has_filled,
            can_mount,
        ),
        needs::test(
            a_second_graph_that_does_not_fit_is_refused_and_the_first_takes_writes,
            can_mount,
        ),
    ];
    if std::env::var_os(DIR_VARIABLE).is_some() {
        return needs::run(tests);
    }
    needs::run(tests.map(in_namespaces))
}

/// Has a test run in a process with namespaces of its own, where it may mount file systems without root.
fn in_namespaces(test: Trial) -> Trial {
    let name = test.name().to_owned();
    let run = move || {
        let (dir, mut again) = (TempDir::new()?, Command::new("unshare"));
        again.args(NAMESPACES).arg(std::env::current_exe()?);
        again.args([&name, "--exact", "--include-ignored"]).env(DIR_VARIABLE, dir.path());
        assert!(again.status()?.success());
        Ok(())
    };
    Trial::test(test.name(), run).with_ignored_flag(test.has_ignored_flag())
}

fn on_small_disks(retention: &str, test: impl FnOnce(&mut SmallDisks)) {
    let mut plan = Plan::new(SHOAL, std::env::var_os(DIR_VARIABLE).unwrap(), 3);
    plan.settings = vec!["--retention".into(), retention.into()];
    test(&mut SmallDisks::start(plan));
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

    /// Imports another graph, with this many megabytes of rows.
    fn import(&self, name: &str, megabytes: usize) -> Result<(), shoal_import::Error> {
        let (ids, x) = (Vec::from_iter(0..NODES * megabytes as i64), rows(0).repeat(megabytes));
        let source =
            Memory { ids, x, dim: WIDE, dtype: Dtype::Float32, src: vec![0], dst: vec![1] };
        let options = shoal_import::Options { graph: name.to_owned(), ..Default::default() };
        shoal_import::import(self.cluster.address(), &source, &options).map(drop)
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

fn a_second_graph_that_does_not_fit_is_refused_and_the_first_takes_writes() {
    on_small_disks("1s", |disks| {
        // Each of its three partitions would fit by itself.
        let refusal = disks.import("second", 80).unwrap_err().to_string();
        assert!(refusal.contains("the disk is nearly full"), "{refusal}");
        assert!(refusal.contains("shoal drop second"), "{refusal}");
        disks.rewrite().unwrap();
        disks.wait_until_healthy();

        assert!(shoal(&["drop", "second", "--cluster", disks.cluster.address()]).status.success());
        eventually("a smaller graph is accepted", || disks.import("third", 30).is_ok());
        disks.rewrite().unwrap();
        disks.assert_rows_are_the_last_acknowledged();
    });
}
