//! Starting and stopping servers in any order, and what `shoal status` says meanwhile.

use std::fs;

use crate::common::*;
use shoal_local::{Cluster, Plan, http_get};
use shoal_protocol::ServerId;
use shoal_protocol::status::{ClusterStatus, ReplicaState, ServerState};
use tempfile::TempDir;

fn status_of(address: &str) -> Option<ClusterStatus> {
    serde_json::from_slice(&shoal(&["status", "--json", "--cluster", address]).stdout).ok()
}

fn says(status: &ClusterStatus, words: &str) -> bool {
    status.problems.iter().any(|problem| problem.contains(words))
}

#[test]
fn servers_start_in_any_order_and_say_whom_they_wait_for() {
    let dir = TempDir::new().unwrap();
    let mut cluster = Cluster::stopped(Plan::new(SHOAL, dir.path(), 7)).unwrap();
    [6, 4, 3, 2, 1].into_iter().for_each(|server| cluster.restart(server).unwrap());
    let missing = cluster.servers()[0].address.clone();
    eventually("the status names the missing founder", || {
        status_of(cluster.address()).is_some_and(|status| {
            !status.healthy && says(&status, "founded") && says(&status, &missing)
        })
    });
    assert_eq!(http_get(&cluster.servers()[6].address, "/ready").unwrap().0, 503);

    cluster.restart(0).unwrap();
    cluster.wait_until_ready().unwrap();
    cluster.restart(5).unwrap();
    cluster.wait_until_ready().unwrap();
    let status = status_of(&cluster.servers()[5].address).unwrap();
    assert_eq!(status.catalog.members, [0, 1, 2, 3, 4].map(ServerId));
    for (listed, server) in status.servers.iter().zip(cluster.servers()) {
        assert_eq!(
            (listed.id.0 as usize, &listed.address, listed.state),
            (server.id, &server.address, ServerState::Up)
        );
    }
}

#[test]
fn two_servers_make_a_cluster_and_stop_cleanly() {
    let mut service = Service::start(2);
    service.write(&service.client(), service.nth_write(0));
    for server in 0..2 {
        assert!(service.cluster.terminate(server).unwrap().success());
    }
    service.cluster.restart_all().unwrap();
    service.assert_nothing_is_lost(&service.client());
}

#[test]
fn the_same_command_serves_on_an_empty_folder_with_a_seat_or_without() {
    let mut service = Service::start(6);
    service.write(&service.client(), service.nth_write(0));
    let before = service.placement();
    for server in [5, 0] {
        service.cluster.kill(server);
        service.machines[server].wipe().unwrap();
        service.cluster.restart(server).unwrap();
        service.wait_until_healthy();
    }
    assert_eq!((service.placement(), service.status().unwrap().servers.len()), (before, 6));
    service.cluster.kill(1);
    service.write(&service.client(), service.nth_write(1));
    service.assert_nothing_is_lost(&service.client());
}

#[test]
fn a_folder_of_an_earlier_cluster_at_the_same_addresses_is_refused() {
    let dir = TempDir::new().unwrap();
    let mut cluster = Cluster::start(Plan::new(SHOAL, dir.path(), 3)).unwrap();
    let (data, earlier) = (cluster.servers()[0].data.clone(), dir.path().join("earlier"));
    cluster.kill_all();
    fs::rename(&data, &earlier).unwrap();
    (0..3).for_each(|server| cluster.wipe(server).unwrap());
    cluster.restart_all().unwrap();

    cluster.wipe(0).unwrap();
    fs::rename(&earlier, &data).unwrap();
    cluster.restart(0).unwrap();
    eventually("it stops", || cluster.exit_status(0).is_some());
    assert!(cluster.servers()[0].log_tail().contains("belongs to another cluster"));
    eventually("the others go on", || {
        status_of(cluster.address()).is_some_and(|status| status.catalog.majority)
    });
}

#[test]
fn a_damaged_identity_is_written_again() {
    let dir = TempDir::new().unwrap();
    let mut cluster = Cluster::start(Plan::new(SHOAL, dir.path(), 1)).unwrap();
    let identity = cluster.servers()[0].data.join("identity");
    let sound = fs::read_to_string(&identity).unwrap();
    fs::write(&identity, sound.replace("127.0.0.1", "127.0.0.3")).unwrap();
    cluster.restart_all().unwrap();
    assert_eq!(fs::read_to_string(&identity).unwrap(), sound);
}

#[test]
fn a_bad_list_is_refused_before_anything_is_made() {
    let dir = TempDir::new().unwrap();
    let (data, file) = (dir.path().join("data"), dir.path().join("servers"));
    for (list, complaint) in [
        ("graph1:7400 # the first\ngraph2\n", "\"graph2\" is not an address"),
        ("graph1:7400,graph1:7400", "graph1:7400 twice"),
        ("# nobody\n", "empty"),
        ("192.0.2.1:7401", "--advertise"),
    ] {
        fs::write(&file, list).unwrap();
        let [data_path, file] = [&data, &file].map(|path| path.to_str().unwrap());
        let output = shoal(&[
            "serve",
            "--listen",
            "0.0.0.0:7400",
            "--data",
            data_path,
            "--cluster-file",
            file,
        ]);
        assert!(String::from_utf8_lossy(&output.stderr).contains(complaint), "{output:?}");
        assert!(!data.exists());
    }
}

#[test]
fn status_counts_the_graph_and_works_without_a_majority() {
    let mut service = Service::start(3);
    let (address, written) = (service.cluster.address().to_owned(), service.nth_write(0));
    let edges = (service.graph.src.len() + written.src.len()) as u64;
    let epoch = service.write(&service.client(), written).epoch;
    eventually("the write is counted", || {
        service.status().is_some_and(|status| {
            (status.epoch, status.nodes, status.edges) == (epoch, 1001, edges)
        })
    });
    eventually("the exit status says healthy", || {
        shoal(&["status", "--cluster", &address]).status.success()
    });

    service.cluster.kill(0);
    eventually("one server is down", || {
        service.status().is_some_and(|status| status.catalog.majority)
    });
    let status = service.status().unwrap();
    assert!(
        !status.healthy
            && says(&status, "shoal server replace 0")
            && !says(&status, "partitions have no")
    );
    let down =
        status.partitions[0].replicas.iter().filter(|replica| replica.state == ReplicaState::Down);
    assert_eq!(Vec::from_iter(down.map(|replica| replica.server)), [ServerId(0)]);

    service.cluster.kill(1);
    let status = service.status().unwrap();
    assert_eq!(
        (status.healthy, status.catalog.majority, status.catalog.leader),
        (false, false, None)
    );
    assert!(
        says(&status, "the catalog has no majority")
            && says(&status, "partitions have no majority")
    );
    assert!(status.lag.unwrap() >= 0.5 && status.edges == edges, "{status:?}");
    assert_eq!(shoal(&["status", "--cluster", &address]).status.code(), Some(1));
}
