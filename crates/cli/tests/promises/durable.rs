//! Promise 1: an acknowledged write is synced at a majority.

use shoal_check::Switches;
use shoal_check::record::Contents;
use shoal_protocol::Error;

use crate::common::*;

#[test]
fn writes_survive_a_power_cut_that_also_destroys_any_one_disk() {
    let mut service = Service::start(3);
    for destroyed in 0..3 {
        let client = service.client();
        for n in 0..5 {
            service.write(&client, service.nth_write(5 * destroyed + n));
        }
        service.cut_power();
        service.machines[destroyed].wipe().unwrap();
        service.cluster.restart_all().unwrap();
        service.assert_nothing_is_lost(&service.client());
        service.wait_until_healthy();
    }
}

#[test]
fn one_working_disk_of_three_acknowledges_nothing() {
    // Five servers, so that the catalog keeps its majority and only the partition can refuse.
    let service = Service::start(5);
    let (client, held) = (service.client(), &service.placement()[0]);
    let owners = client.owner(&service.graph.ids, &CALL).unwrap();
    let id = service.graph.ids[owners.iter().position(|owner| owner.0 == 0).unwrap()];
    let write = Contents { ids: vec![id], version: 1, ..Contents::default() };

    service.machines[held[0]].set(Switches { disk_full: true, ..Switches::default() }).unwrap();
    service.machines[held[1]].set(Switches { fsync_fails: true, ..Switches::default() }).unwrap();
    let patient = shoal_client::Call { timeout: Some(std::time::Duration::from_secs(6)), ..CALL };
    let refused = send(&client, &write, "test:1", &patient).unwrap_err();
    assert!(matches!(refused, Error::Unavailable { .. } | Error::WriteInDoubt { .. }), "{refused}");

    service.machines.iter().for_each(|machine| machine.set(Switches::default()).unwrap());
    service.write(&client, write);
    service.assert_nothing_is_lost(&client);
}

#[test]
fn a_server_that_starts_on_a_failing_disk_waits_for_it() {
    let mut service = Service::start(1);
    service.write(&service.client(), service.nth_write(0));
    service.machines[0].set(Switches { fsync_fails: true, ..Switches::default() }).unwrap();
    service.cluster.restart(0).unwrap();
    eventually("it says so", || {
        service.cluster.servers()[0].log_tail().contains("waiting for the disk")
    });
    service.machines[0].set(Switches::default()).unwrap();
    service.wait_until_healthy();
    service.assert_nothing_is_lost(&service.client());
}

#[test]
fn reads_and_writes_go_on_with_any_one_server_down_and_it_catches_up() {
    let mut service = Service::start(5);
    let client = service.client();
    for down in 0..5 {
        service.cluster.kill(down);
        service.write(&client, service.nth_write(down));
        service.assert_nothing_is_lost(&client);
        service.assert_nothing_is_lost(&service.client());
        service.cluster.restart(down).unwrap();
        service.wait_until_healthy();
    }
}
