//! An upgrade one server at a time, with two releases running together under reads and writes.
//!
//! This program pretends to be the newer releases, which only a debug build can do.

#![cfg(debug_assertions)]

use std::process::{Command, Output};

use crate::common::*;
use shoal_protocol::version::{Level, Versions};

const POSE_AS: &str = "SHOAL_POSE_AS_VERSIONS";
const POSE_AS_LEVEL: &str = "SHOAL_POSE_AS_LEVEL";

/// The versions of a release whose range begins and ends so much later than this one's newest.
fn release(oldest: u8, newest: u8) -> String {
    let now = Versions::own().newest;
    format!("{}-{}", now + oldest, now + newest)
}

fn start_as(service: &mut Service, id: usize, versions: &str) {
    let mut environments = Vec::from_iter(service.machines.iter().map(|it| it.environment()));
    environments[id].push((POSE_AS.into(), versions.into()));
    service.cluster.set_environments(environments);
    service.cluster.restart(id).unwrap();
}

fn restart_as(service: &mut Service, id: usize, versions: &str) {
    service.cluster.terminate(id);
    start_as(service, id, versions);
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
    assert_is_refused(&mut service, 2, &release(2, 3), "upgrade the older one");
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
fn a_release_raises_a_format_that_it_lacks_once_no_older_server_runs() {
    let (old, next, first) = (release(0, 0), release(1, 2), Versions::own().newest);
    let mut service = Service::start(5);
    service.write(&service.client(), service.nth_write(0));
    (0..4).for_each(|id| _ = service.cluster.terminate(id));
    (0..4).for_each(|id| start_as(&mut service, id, &next));
    let waits = |id: usize| service.cluster.servers()[id].log_tail().contains("every older server");
    eventually("the new servers wait for the old one", || (0..4).any(waits));

    // They do not wait for it to come back, and it is not let in again.
    service.cluster.terminate(4);
    eventually("the format is raised as far as is needed", || {
        service.status().is_some_and(|it| it.format_version == Some(first + 1))
    });
    start_as(&mut service, 4, &old);
    eventually("a refusal", || service.cluster.servers()[4].log_tail().contains("the older one"));
    restart_as(&mut service, 4, &next);
    service.wait_until_healthy();
    assert_eq!(service.status().unwrap().format_version, Some(first + 1));
    (0..5).for_each(|id| restart_as(&mut service, id, &release(0, 1)));
    service.wait_until_healthy();
    service.assert_nothing_is_lost(&service.client());
}

#[test]
fn a_level_is_used_once_every_server_has_it_and_then_keeps_other_programs_out() {
    let (mut service, folder) = (Service::start(3), tempfile::TempDir::new().unwrap());
    let (old, new) = (Level::own(), Level(Level::own().0 + 1));
    let restart_with = |service: &mut Service, id: usize, level: Level| {
        service.cluster.terminate(id);
        let mut environments = Vec::from_iter(service.machines.iter().map(|it| it.environment()));
        environments[id].push((POSE_AS_LEVEL.into(), level.0.to_string().into()));
        service.cluster.set_environments(environments);
        service.cluster.restart(id).unwrap();
    };
    let refusal = |output: Output| String::from_utf8(output.stderr).unwrap();
    let (client, last) = (service.client(), service.cluster.servers()[2].address.clone());
    for (step, (id, level)) in [(0, new), (1, new), (0, old), (0, new)].into_iter().enumerate() {
        restart_with(&mut service, id, level);
        service.write(&client, service.nth_write(step));
        service.wait_until_healthy();
        assert!(refusal(upgrade(&service)).contains(&last));
    }
    service.cluster.terminate(2);
    assert!(refusal(upgrade(&service)).contains(&last));
    restart_with(&mut service, 2, new);
    service.wait_until_healthy();
    assert_eq!(service.status().unwrap().format_level, old);

    assert!(upgrade(&service).status.success());
    assert_eq!(service.status().unwrap().format_level, new);
    service.write(&client, service.nth_write(10));
    let noted = service.cluster.servers()[0].data.join("version");
    eventually("the folder has the new level", || {
        std::fs::read_to_string(&noted).unwrap().contains(&format!("\"level\":{}", new.0))
    });
    for saying in ["run a release of Shoal that supports it", "upgrade the older one"] {
        restart_with(&mut service, 0, old);
        eventually(saying, || service.cluster.servers()[0].log_tail().contains(saying));
        service.cluster.kill(0);
        service.machines[0].wipe().unwrap();
    }
    restart_with(&mut service, 0, new);
    service.wait_until_healthy();
    service.assert_nothing_is_lost(&service.client());

    let run = |service: &Service, level: Level, words: &[&str]| {
        let mut command = Command::new(SHOAL);
        command.args(words).arg(folder.path()).args(["--cluster", service.cluster.address()]);
        command.env(POSE_AS_LEVEL, level.0.to_string()).output().unwrap()
    };
    let (backup, restore) = (["backup", "--to"], ["restore", "--graph", "copy", "--from"]);
    assert!(refusal(run(&service, old, &backup)).contains("the servers' release"));
    assert!(run(&service, new, &backup).status.success());
    assert!(refusal(run(&service, old, &restore)).contains(&format!("needs {new}")));
    assert!(refusal(run(&Service::start(1), new, &restore)).contains(&format!("needs {new}")));
    assert!(run(&service, new, &restore).status.success());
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
