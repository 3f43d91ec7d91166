//! Large batches wait for their turns, behind those of other processes.

use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use shoal_client::{Loader, Options, Recipe, Source};
use shoal_protocol::Error;
use shoal_protocol::frames::{self, Inbox};
use shoal_protocol::reads::{Reply, Request};
use shoal_protocol::turns::{STANDING_EVERY, Standing, Terms};

use crate::common::*;

const TIMEOUT: Duration = Duration::from_secs(4);

/// Takes all of the server's turns, and queues this many more trainers. None of them ever ends its turn, so each
/// has it for its whole timeout, which is one standing.
fn frozen_trainers(service: &Service, mut queued: u32) -> Vec<TcpStream> {
    let mut streams = Vec::new();
    while queued > 0 {
        let mut stream = TcpStream::connect(service.cluster.address()).unwrap();
        let (mut bytes, mut inbox) = (frames::greeting(None), Inbox::new(0));
        frames::put(
            &mut bytes,
            &Request::Turn { timeout: STANDING_EVERY, priority: None, terms: None },
            |_| (),
        );
        stream.write_all(&bytes).unwrap();
        inbox.fill(&mut stream).unwrap();
        let (reply, _): (Reply, _) = inbox.take().unwrap().unwrap();
        queued -= u32::from(!matches!(reply, Reply::Turn(Standing::Given { .. })));
        streams.push(stream);
    }
    streams
}

fn recipe() -> Recipe {
    Recipe { fanouts: vec![15, 10, 5], features: true, timeout: Some(TIMEOUT), ..Recipe::default() }
}

fn waiting_loader(service: &Service) -> Loader {
    let mut loader = Loader::new(&Source::Live(service.client()), recipe());
    loader.ask(service.graph.ids[..64].to_vec(), None, 7).unwrap();
    loader
}

#[test]
fn a_loader_waits_beyond_its_timeout_and_an_ordinary_call_leaves_a_queue_that_stands_still() {
    let (service, recipe) = (Service::start(1), recipe());
    let sample = recipe.sample(&service.graph.ids[..64], None, 7);
    let _frozen = frozen_trainers(&service, 3 * TIMEOUT.div_duration_f32(STANDING_EVERY) as u32);
    let mut loader = waiting_loader(&service);

    let hurried = service.client_with(Options { timeout: TIMEOUT, ..Options::default() });
    assert_exact(&service.oracle(), &sample, &hurried.sample(&sample, &CALL).unwrap());
    let batch = loader.take(&|| false).unwrap();
    assert_exact(&service.oracle(), &sample, &batch);
    assert!(batch.stats.fetch_time > TIMEOUT, "it did not wait for its turn");
}

#[test]
fn a_queued_loader_fails_if_the_cluster_is_down() {
    let mut service = Service::start(1);
    let _frozen = frozen_trainers(&service, 200);
    let mut loader = waiting_loader(&service);
    std::thread::sleep(2 * STANDING_EVERY);
    service.cluster.kill(0);
    let error = loader.take(&|| false).err().unwrap();
    assert!(matches!(error, Error::Unavailable { ref partitions, .. } if !partitions.is_empty()));
}

/// Asks for a turn without ever ending it, and yields the standings.
fn ask(service: &Service, terms: Option<Terms>) -> impl Iterator<Item = Standing> + use<> {
    let mut stream = TcpStream::connect(service.cluster.address()).unwrap();
    let (mut bytes, mut inbox) = (frames::greeting(None), Inbox::new(0));
    frames::put(&mut bytes, &Request::Turn { timeout: PATIENCE, priority: None, terms }, |_| ());
    stream.write_all(&bytes).unwrap();
    std::iter::repeat_with(move || {
        loop {
            if let Some((Reply::Turn(standing), _)) = inbox.take().unwrap() {
                return standing;
            }
            inbox.fill(&mut stream).unwrap();
        }
    })
}

#[test]
fn an_idle_server_adds_no_turns() {
    let service = Service::start(1);
    let mut holder = ask(&service, None);
    assert_eq!(holder.next(), Some(Standing::Given { limit: 1 }));
    assert!(ask(&service, None).take(4).all(|it| it == Standing::Queued { is_moving: false }));
}

#[test]
fn a_frozen_trainer_loses_its_turn() {
    let service = Service::start(1);
    let mut holder = ask(&service, Some(Terms { shape: 0, first_limit: 1, is_straggler: false }));
    assert_eq!(holder.next(), Some(Standing::Given { limit: 1 }));
    assert!(ask(&service, None).take(20).any(|it| it == Standing::Given { limit: 1 }));
}
