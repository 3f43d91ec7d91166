//! An upgrade one server at a time, with two releases running together under reads and writes.
//!
//! This program pretends to be the newer releases, which only a debug build can do.

#![cfg(debug_assertions)]

use std::process::{Command, Output};

use crate::common::*;
use shoal_client::{Call, Dtype, Error, Write};
use shoal_protocol::version::{FLOAT8_ROWS, SEQUENCES, Versions};

const POSE_AS: &str = "SHOAL_POSE_AS_VERSIONS";

/// The versions of a release whose range begins and ends so much later than this one's newest.
fn release(oldest: u8, newest: u8) -> String {
    let now = Versions::own().newest;
    format!("{}-{}", now + oldest, now + newest)
}

fn restart_as(service: &mut Service, id: usize, versions: &str) {
    let mut environments = Vec::from_iter(service.machines.iter().map(|it| it.environment()));
    environments[id].push((POSE_AS.into(), versions.into()));
    service.cluster.set_environments(environments);
    service.cluster.terminate(id);
    service.cluster.restart(id).unwrap();
}

fn assert_is_refused(service: &mut Service, id: usize, versions: &str, saying: &str) {
    restart_as(service, id, versions);
    eventually(saying, || service.cluster.servers()[id].log_tail().contains(saying));
}

fn upgrade(service: &Service) -> Output {
    shoal(&["upgrade", "--cluster", service.cluster.address()])
}

#[test]
fn a_cluster_is_upgraded_one_server_at_a_time_while_it_serves() {
    let (old, new, next) = (release(0, 0), release(0, 1), release(1, 2));
    let mut service = Service::start(3);
    let (client, first) = (service.client(), Versions::own().newest);
    // The first server goes back once, which is allowed until the upgrade is finished.
    for (step, (id, versions)) in
        [(0, &new), (1, &new), (0, &old), (0, &new)].into_iter().enumerate()
    {
        restart_as(&mut service, id, versions);
        service.write(&client, service.nth_write(step));
        service.assert_nothing_is_lost(&client);
        service.wait_until_healthy();
        let refusal = String::from_utf8(upgrade(&service).stderr).unwrap();
        assert!(refusal.contains(&service.cluster.servers()[2].address), "{refusal}");
    }
    assert_is_refused(&mut service, 2, &next, "run a release of Shoal that supports it");
    restart_as(&mut service, 2, &new);
    service.wait_until_healthy();
    assert_eq!(service.status().unwrap().format_version, Some(first));

    assert!(upgrade(&service).status.success());
    assert_eq!(service.status().unwrap().format_version, Some(first + 1));
    service.write(&client, service.nth_write(10));
    service.assert_nothing_is_lost(&service.client());

    let noted = service.cluster.servers()[0].data.join("version");
    eventually("the folder has the new version", || {
        std::fs::read_to_string(&noted).unwrap().contains(&format!(":{}}}", first + 1))
    });
    assert_is_refused(&mut service, 0, &old, "run a release of Shoal that supports it");
    service.machines[0].wipe().unwrap();
    assert_is_refused(&mut service, 0, &old, "upgrade the older one");
    restart_as(&mut service, 0, &next);
    service.wait_until_healthy();
    service.write(&client, service.nth_write(11));
}

#[test]
fn a_client_that_shares_no_version_is_told_to_upgrade() {
    let (service, out) = (Service::start(1), tempfile::TempDir::new().unwrap());
    let export = |versions: String| {
        let mut command = Command::new(SHOAL);
        command.args(["export", "--cluster", service.cluster.address(), "--out"]).arg(out.path());
        command.env(POSE_AS, versions).output().unwrap()
    };
    let refusal = String::from_utf8(export(release(1, 2)).stderr).unwrap();
    assert!(refusal.contains("upgrade the older one"), "{refusal}");
    assert!(export(release(0, 1)).status.success());
}

#[test]
fn a_server_that_is_too_old_for_8_bit_rows_says_so() {
    let (dir, old) = (tempfile::TempDir::new().unwrap(), FLOAT8_ROWS - 1);
    let mut cluster =
        shoal_local::Cluster::stopped(shoal_local::Plan::new(SHOAL, dir.path(), 1)).unwrap();
    let mut start_as = |newest: u8| {
        cluster.terminate(0);
        cluster.set_environments(vec![vec![(POSE_AS.into(), format!("{old}-{newest}").into())]]);
        cluster.restart_all().unwrap();
        cluster.address().to_owned()
    };
    let address = start_as(old);
    let graph = "--generate payments --nodes 100 --edges 100 --dim 4".split(' ');
    let import = Vec::from_iter(["import", "--cluster", &address].into_iter().chain(graph));
    assert!(shoal(&import).status.success());
    let client = shoal_client::Client::connect(&address, Default::default()).unwrap();
    let read = |dtype| client.with_dtype(dtype).features(&[], &Call::default());

    let refusal = read(Dtype::Float8).unwrap_err().to_string();
    assert!(refusal.contains("upgrade the older one"), "{refusal}");
    eventually("other types can still be read", || read(Dtype::Float16).is_ok());
    start_as(FLOAT8_ROWS);
    eventually("the new release sends 8-bit rows", || read(Dtype::Float8).is_ok());
}

/// A server of format version 8 ignores `edges_before`, so the client must not send it to one.
#[test]
fn a_sequence_is_refused_until_every_server_understands_it() {
    let (dir, old) = (tempfile::TempDir::new().unwrap(), SEQUENCES - 1);
    let mut cluster =
        shoal_local::Cluster::stopped(shoal_local::Plan::new(SHOAL, dir.path(), 1)).unwrap();
    cluster.set_environments(vec![vec![(POSE_AS.into(), format!("{old}-{old}").into())]]);
    cluster.restart_all().unwrap();
    let address = cluster.address().to_owned();
    let graph = "--generate payments --nodes 100 --edges 100 --dim 4".split(' ');
    let import = Vec::from_iter(["import", "--cluster", &address].into_iter().chain(graph));
    assert!(shoal(&import).status.success());
    let client = shoal_client::Client::connect(&address, Default::default()).unwrap();
    let x = vec![0; client.schema().row_bytes()];
    let records = Write { src: &[1], dst: &[2], ids: &[1], x: &x, ..Write::default() };
    let sequence =
        Write { key: Some("k"), edges_before: Some(&[1]), create_missing: true, ..records };
    let write = || client.write(&sequence, &Call::default());
    assert!(matches!(write(), Err(Error::InvalidArgument(why)) if why.contains("shoal upgrade")));

    cluster.set_environments(vec![Vec::new()]);
    cluster.restart_all().unwrap();
    assert!(matches!(write(), Err(Error::InvalidArgument(_))), "the server may still go back");
    assert!(shoal(&["upgrade", "--cluster", &address]).status.success());
    assert_eq!(write().unwrap(), write().unwrap());
}
