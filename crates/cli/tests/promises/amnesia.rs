//! Promise 8: a server with an old, empty or damaged disk catches up before it counts.

use shoal_check::Machine;

use crate::common::*;

/// One server misses a write. Of the two that saved it, one dies and the other forgets. The two that
/// are left are a majority, of the partitions and of the catalog, and neither knows of the write.
fn trap(forget: fn(&Machine)) {
    let [dead, forgetful, ignorant] = [0, 1, 2];
    let mut service = Service::start(3);
    service.write(&service.client(), service.nth_write(0));
    service.cluster.kill(ignorant);
    service.cluster.pause(forgetful);
    service.machines[forgetful].back_up().unwrap();
    service.cluster.resume(forgetful);
    let ack = service.write(&service.client(), service.nth_write(1));

    service.cluster.kill_all();
    forget(&service.machines[forgetful]);
    service.cluster.restart(forgetful).unwrap();
    service.cluster.restart(ignorant).unwrap();
    for _ in 0..3 {
        // A new client, which has seen nothing that would protect it.
        let connect = shoal_client::Client::connect_with;
        let Ok(client) = connect(service.cluster.address(), Default::default(), &BRIEFLY) else {
            continue;
        };
        if let Ok(rows) = client.features(&service.graph.ids, &BRIEFLY) {
            assert!(rows.epoch >= ack.epoch, "an answer lacks an acknowledged write");
        }
        assert!(send(&client, &service.nth_write(2), "test:3", &BRIEFLY).is_err());
    }

    service.cluster.restart(dead).unwrap();
    service.wait_until_healthy();
    let client = service.client();
    assert!(service.write(&client, service.nth_write(2)).position > ack.position);
    service.assert_nothing_is_lost(&client);
}

#[test]
fn an_old_disk_makes_no_majority() {
    trap(|machine| machine.roll_back().unwrap());
}

#[test]
fn an_empty_disk_makes_no_majority() {
    trap(|machine| machine.wipe().unwrap());
}

#[test]
fn every_disk_can_be_emptied_in_turn_and_nothing_is_lost() {
    let mut service = Service::start(3);
    let client = service.client();
    for id in 0..3 {
        service.write(&client, service.nth_write(id));
        service.cluster.kill(id);
        service.machines[id].wipe().unwrap();
        service.cluster.restart(id).unwrap();
        service.wait_until_healthy();
    }
    service.assert_nothing_is_lost(&service.client());
}
