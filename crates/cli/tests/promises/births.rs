//! Where written nodes live, and that each is created once.

use shoal_check::record::Contents;
use shoal_client::Write;

use crate::common::{CALL, ROW_BYTES, Service};

#[test]
fn a_new_node_lives_with_its_neighbors_or_where_the_writer_says() {
    let service = Service::start(5);
    let (client, old) = (service.client(), &service.graph.ids[..20]);
    let (owners, new) = (client.owner(old, &CALL).unwrap(), Vec::from_iter(0..20));
    service.write(
        &client,
        Contents { src: new.clone(), dst: old.to_vec(), ids: new.clone(), version: 1 },
    );
    assert_eq!(client.owner(&new, &CALL).unwrap(), owners);
    service.assert_nothing_is_lost(&client);

    // A hint counts for more than the edges do. One that names no node is ignored.
    let (ids, x) = (Vec::from_iter(100..120), &vec![0; 20 * ROW_BYTES]);
    let near = Vec::from_iter(old[2..].iter().copied().chain([-1, 999]));
    let write = Write { src: &ids, dst: old, ids: &ids, x, near: &near, ..Write::default() };
    client.write(&write, &CALL).unwrap();
    assert_eq!(client.owner(&ids, &CALL).unwrap(), [&owners[2..], &owners[18..]].concat());
}

#[test]
fn a_hub_cannot_draw_every_new_node_to_its_partition() {
    let service = Service::start(5);
    // These are more ids than one command to the catalog can hold.
    let (client, ids) = (service.client(), Vec::from_iter(0..70_000));
    let dst = vec![service.graph.ids[0]; ids.len()];
    service.write(&client, Contents { src: ids.clone(), dst, ids: ids.clone(), version: 1 });
    let owners = client.owner(&ids, &CALL).unwrap();
    for partition in 0..5 {
        assert!(owners.iter().filter(|owner| owner.0 == partition).count() < ids.len() / 4);
    }
    service.assert_nothing_is_lost(&client);
}

#[test]
fn writers_that_create_the_same_ids_beside_different_neighbors_all_get_one_node() {
    let service = &Service::start(5);
    std::thread::scope(|scope| {
        for writer in 0..6 {
            scope.spawn(move || {
                let client = service.client();
                for round in 0..10 {
                    let ids = Vec::from_iter(round * 10..round * 10 + 15);
                    let dst = service.graph.ids[writer * 15..][..15].to_vec();
                    let version = writer as u64 * 100 + round as u64 + 1;
                    service.write(&client, Contents { src: ids.clone(), dst, ids, version });
                }
            });
        }
    });
    let client = service.client();
    service.assert_nothing_is_lost(&client);
    let ids = Vec::from_iter(0..105);
    let sample =
        shoal_client::Sample { seeds: &ids, fanouts: &[-1], features: true, ..Default::default() };
    crate::common::assert_exact(
        &service.oracle(),
        &sample,
        &client.sample(&sample, &CALL).unwrap(),
    );
}
