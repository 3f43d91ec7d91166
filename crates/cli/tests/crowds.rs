//! A server with more readers than it has threads or file descriptors, and with readers that freeze.

#![allow(clippy::unwrap_used)]

mod common;

use std::io::{Read, Write};
use std::net::TcpStream;

use common::*;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use shoal_check::record::Contents;
use shoal_client::{Options, Sample};
use shoal_protocol::frames::{self, Inbox};
use shoal_protocol::handles;
use shoal_protocol::reads::{self, Reply, Request, Work};
use shoal_types::{Handle, PartitionId};

/// Sends a greeting and one request.
fn ask(service: &Service, request: &Request, body: impl FnOnce(&mut Vec<u8>)) -> TcpStream {
    let mut stream = TcpStream::connect(service.cluster.address()).unwrap();
    let mut bytes = frames::greeting(None);
    frames::put(&mut bytes, request, body);
    stream.write_all(&bytes).and_then(|()| stream.set_read_timeout(Some(PATIENCE))).unwrap();
    stream
}

fn read_threads(service: &Service) -> usize {
    let tasks = std::fs::read_dir(format!("/proc/{}/task", service.cluster.pid(0).unwrap()));
    let name = |task: std::fs::DirEntry| std::fs::read_to_string(task.path().join("comm")).ok();
    tasks.unwrap().flatten().filter_map(name).filter(|name| name.trim() == "shoal-read").count()
}

#[test]
fn readers_that_freeze_in_the_middle_of_an_answer_hold_no_thread() {
    let service = Service::start(1);
    let client = service.client_with(Options { same_host: false, ..Options::default() });
    let cores = std::thread::available_parallelism().unwrap().get();
    let before = read_threads(&service);

    // Each answer is a few megabytes, which is more than the sockets hold.
    let nodes = vec![Handle::imported(0); 100_000];
    let request = Request::Read(reads::Read {
        graph: client.schema().graph,
        map_version: u64::MAX,
        claim: claim_of(&client),
        epoch: client.features(&service.graph.ids[..1], &CALL).unwrap().epoch,
        patience: PATIENCE,
        work: Work::Rows,
        pieces: vec![(PartitionId(0), nodes.len() as u32)],
        per_node: Default::default(),
        changes_since: vec![],
        dtype: None,
    });
    let owners = client.schema().owners();
    let frozen: Vec<_> = (0..cores + 100)
        .map(|_| ask(&service, &request, |body| handles::put_piece(body, owners, &nodes)))
        .collect();
    frozen.iter().for_each(|mut stream| stream.read_exact(&mut [0]).unwrap());

    service.write(&client, service.nth_write(0));
    service.assert_nothing_is_lost(&client);
    assert!(read_threads(&service) <= before + cores);
}

#[test]
fn a_crowd_that_would_use_up_the_descriptors_is_served_and_writes_go_on() {
    let service = Service::start(1);
    let server = Pid::from_raw(service.cluster.pid(0).unwrap() as i32);
    prlimit(server, Resource::Nofile, Rlimit { current: Some(200), maximum: Some(200) }).unwrap();
    let mut crowd: Vec<_> =
        (0..600).map(|_| ask(&service, &Request::Map("default".into(), None), |_| ())).collect();
    for stream in &mut crowd {
        let mut inbox = Inbox::new(0);
        while inbox.take::<Reply>().unwrap().is_none() {
            inbox.fill(stream).unwrap();
        }
    }
    let client = service.client();
    service.write(&client, service.nth_write(0));
    service.assert_nothing_is_lost(&client);
}

#[test]
fn all_neighbors_of_a_hub_come_though_they_need_memory_of_their_own() {
    let src = (0..1_100_000).map(|edge| 1 + edge % 99).collect::<Vec<_>>();
    let graph = Contents { dst: vec![0; src.len()], src, ids: (0..100).collect(), version: 0 };
    let service = Service::holding(graph, 1, 1, &[]);
    let sample =
        Sample { seeds: &[0], fanouts: &[-1], seed: 0, features: true, ..Sample::default() };
    assert_exact(&service.oracle(), &sample, &service.client().sample(&sample, &CALL).unwrap());
}
