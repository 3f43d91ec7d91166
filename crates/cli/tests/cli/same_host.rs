//! Batches large enough for a server on this host to write their rows in place.

use crate::common::{CALL, DIM, Service, assert_exact};
use shoal_check::record::Contents;
use shoal_client::{Options, Sample};
use shoal_workload::{Graph, Shape, Spec};

fn large_service() -> Service {
    let spec = Spec {
        shape: Shape::Flat,
        nodes: 40_000,
        edges: 1000,
        dim: DIM,
        seed: 1,
        rows: Default::default(),
    };
    let graph = Graph::new(spec).expect("a graph");
    let (src, dst) = graph.edge_ids(0..spec.edges).unzip();
    let ids = graph.node_ids(0..spec.nodes).collect();
    Service::holding(Contents { src, dst, ids, version: 0 }, 3, 3, &[])
}

#[test]
fn a_client_uses_every_server_on_its_host_though_two_would_do() {
    let service = large_service();
    let ids = &service.graph.ids;
    for _ in 0..5 {
        // Without hedging, nothing but the choice of replica brings in the third.
        let client = service.client_with(Options { hedging: false, ..Options::default() });
        client.features(&ids[..1], &CALL).expect("a row");
        let servers = || client.features(ids, &CALL).expect("rows").stats.bytes_by_server.len();
        assert!((0..50).any(|_| servers() == 3));
    }
}

#[test]
fn rows_bypass_the_socket_and_a_paused_server_cannot_touch_them_later() {
    let mut service = large_service();
    let (local, seeds) = (service.client(), service.graph.ids.clone());
    let remote = service.client_with(Options { same_host: false, ..Options::default() });
    let sample =
        Sample { seeds: &seeds, fanouts: &[], seed: 0, features: true, ..Sample::default() };
    let oracle = service.oracle();

    let sent = remote.sample(&sample, &CALL).expect("a batch");
    let placed = local.sample(&sample, &CALL).expect("a batch");
    assert_exact(&oracle, &sample, &placed);
    let x_bytes = placed.x.as_deref().expect("rows").len() as u64;
    assert!(sent.stats.bytes_received > x_bytes + placed.stats.bytes_received / 2);
    assert!(placed.stats.bytes_received < x_bytes);

    // A server that is paused between two rounds is sent the array, is given up on, and writes late.
    let mut hedged = 0;
    for attempt in 0..60 {
        let mut batch = std::thread::scope(|scope| {
            let reading = scope.spawn(|| local.sample(&sample, &CALL).expect("a batch"));
            std::thread::sleep(std::time::Duration::from_micros(200 * attempt));
            service.cluster.pause(attempt as usize % 3);
            reading.join().expect("no panic")
        });
        assert_exact(&oracle, &sample, &batch);
        hedged += batch.stats.hedges;
        let x = batch.x.as_deref_mut().expect("rows");
        x.fill(0xAB);
        service.cluster.resume(attempt as usize % 3);
        assert_exact(&oracle, &sample, &local.sample(&sample, &CALL).expect("a batch"));
        assert!(x.iter().all(|&byte| byte == 0xAB), "a late server overwrote the user's change");
    }
    assert!(hedged > 0, "no pause ever met a call");
}
