//! A client's file descriptors: how many it uses, and what happens when it runs out.
//!
//! These tests count or limit the descriptors of the whole process, so they take turns.

mod common;

use std::fs::File;
use std::sync::Mutex;

use common::{BRIEFLY, CALL, Service, send};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use shoal_client::{Client, Options, Sample};

static TURN: Mutex<()> = Mutex::new(());

fn open_files() -> usize {
    std::fs::read_dir("/proc/self/fd").expect("Linux lists them").count()
}

fn sample_on(threads: usize, client: &Client, seeds: &[i64]) {
    let sample =
        Sample { seeds, fanouts: &[5, 5], seed: 0, features: true, subgraphs: Default::default() };
    let work = || (0..30).for_each(|_| drop(client.sample(&sample, &CALL).expect("a batch")));
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
}

#[test]
fn a_client_connects_to_every_server_at_once_and_no_more_than_three_times() {
    let _turn = TURN.lock();
    let service = Service::start(5);
    for same_host in [false, true] {
        let before = open_files();
        let client = service.client_with(Options { same_host, ..Options::default() });
        sample_on(1, &client, &service.graph.ids[..1]);
        assert!((3..=5).contains(&(open_files() - before)));
        sample_on(24, &client, &service.graph.ids[..200]);
        assert!((5..=15).contains(&(open_files() - before)));
    }
}

#[test]
fn a_client_that_ran_out_of_descriptors_works_again_when_it_has_some() {
    let _turn = TURN.lock();
    let mut service = Service::start(3);
    let (client, ids) = (service.client(), service.graph.ids.clone());
    // The client's connections are dead, and it has yet to make its first write.
    service.cluster.kill_all();
    service.cluster.restart_all().unwrap();
    service.wait_until_healthy();

    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: Some(3), ..limit }).unwrap();
    assert!(File::open("/dev/null").is_err());
    let read = client.features(&ids, &BRIEFLY);
    let written = send(&client, &service.nth_write(0), "test:0", &BRIEFLY);
    setrlimit(Resource::Nofile, limit).unwrap();
    assert!(read.unwrap_err().to_string().contains("Too many open files"));
    assert!(written.unwrap_err().to_string().contains("open files"));

    service.write(&client, service.nth_write(1));
    service.assert_nothing_is_lost(&client);
}
