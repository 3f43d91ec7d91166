//! A server with more readers than it has threads or file descriptors, and with readers that freeze.

use std::io::{Read, Write};
use std::net::TcpStream;

use crate::common::*;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use shoal_check::record::Contents;
use shoal_client::{Client, Options, Sample};
use shoal_protocol::frames::{self, Inbox};
use shoal_protocol::handles;
use shoal_protocol::reads::{self, Reply, Request, Work};
use shoal_protocol::version::Level;
use shoal_types::{Epoch, Handle, PartitionId};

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
        sections: Vec::new(),
        knows_rule_changes: true,
        level: Level::own(),
        outlook: None,
        erased: Default::default(),
        changes_since: vec![],
        usual_rows: Vec::new(),
        urgency: Default::default(),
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

/// Sends a request for this many rows of one node.
fn ask_for_rows(stream: &mut TcpStream, client: &Client, epoch: Epoch, rows: usize) {
    let request = Request::Read(reads::Read {
        graph: client.schema().graph,
        map_version: u64::MAX,
        claim: claim_of(client),
        epoch,
        patience: PATIENCE,
        work: Work::Rows,
        pieces: vec![(PartitionId(0), rows as u32)],
        per_node: Default::default(),
        sections: Vec::new(),
        knows_rule_changes: true,
        level: Level::own(),
        outlook: None,
        erased: Default::default(),
        changes_since: vec![],
        usual_rows: Vec::new(),
        urgency: Default::default(),
        dtype: None,
    });
    let (mut bytes, nodes) = (Vec::new(), vec![Handle::imported(0); rows]);
    let owners = client.schema().owners();
    frames::put(&mut bytes, &request, |body| handles::put_piece(body, owners, &nodes));
    stream.write_all(&bytes).unwrap();
}

fn read_whole_answer(stream: &mut TcpStream) {
    let mut inbox = Inbox::new(reads::MAX_REPLY_BYTES);
    loop {
        match inbox.take::<Reply>().unwrap() {
            None => drop(inbox.fill(stream).unwrap()),
            Some((Reply::Done(_), _)) => return,
            Some((Reply::Refused(_, why), _)) => panic!("refused: {why:?}"),
            Some(_) => {}
        }
    }
}

#[test]
fn a_few_regular_readers_get_threads_which_end_when_a_crowd_comes() {
    let service = Service::start(1);
    let client = service.client_with(Options { same_host: false, ..Options::default() });
    let epoch = client.features(&service.graph.ids[..1], &CALL).unwrap().epoch;
    let cores = std::thread::available_parallelism().unwrap().get();
    let connect = |_| ask(&service, &Request::Map("default".into(), None, Level::own()), |_| ());
    let mut regulars: Vec<_> = (0..(2 * cores + 1).min(56)).map(connect).collect();
    let mut call_on_each = || {
        for stream in &mut regulars {
            ask_for_rows(stream, &client, epoch, 1);
            read_whole_answer(stream);
        }
        read_threads(&service)
    };
    eventually("each regular reader has a thread", || call_on_each() > (2 * cores).min(55));

    // They freeze in the middle of an answer, and others are served all the same.
    regulars.iter_mut().for_each(|stream| ask_for_rows(stream, &client, epoch, 100_000));
    service.write(&client, service.nth_write(0));
    service.assert_nothing_is_lost(&client);

    let _crowd: Vec<_> = (0..100).map(connect).collect();
    eventually("the extra threads have ended", || {
        client.features(&service.graph.ids[..1], &CALL).unwrap();
        read_threads(&service) <= cores + 2
    });
}

#[test]
fn a_crowd_that_would_use_up_the_descriptors_is_served_and_writes_go_on() {
    let service = Service::start(1);
    let server = Pid::from_raw(service.cluster.pid(0).unwrap() as i32);
    prlimit(server, Resource::Nofile, Rlimit { current: Some(200), maximum: Some(200) }).unwrap();
    let mut crowd: Vec<_> = (0..600)
        .map(|_| ask(&service, &Request::Map("default".into(), None, Level::own()), |_| ()))
        .collect();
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

#[test]
fn a_crowd_does_not_displace_a_client_that_is_reading() {
    let service = Service::start(1);
    let client = service.client_with(Options { same_host: false, ..Options::default() });
    let epoch = client.features(&service.graph.ids[..1], &CALL).unwrap().epoch;
    let server = Pid::from_raw(service.cluster.pid(0).unwrap() as i32);
    prlimit(server, Resource::Nofile, Rlimit { current: Some(200), maximum: Some(200) }).unwrap();
    let read = |stream: &mut TcpStream| {
        ask_for_rows(stream, &client, epoch, 1);
        read_whole_answer(stream);
    };
    let connect_and_read = |reads| {
        let mut stream = ask(&service, &Request::Map("default".into(), None, Level::own()), |_| ());
        stream.peek(&mut [0]).unwrap();
        (0..reads).for_each(|_| read(&mut stream));
        stream
    };
    let mut working = connect_and_read(20);
    for reads in [0, 1] {
        let _crowd = Vec::from_iter((0..150).map(|_| connect_and_read(reads)));
        read(&mut working);
    }
}
