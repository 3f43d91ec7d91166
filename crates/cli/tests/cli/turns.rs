//! Large batches wait for their turns, behind those of other processes.

use std::io::Write;
use std::net::TcpStream;
use std::thread::JoinHandle;
use std::time::Duration;

use shoal_client::{Loader, Options, Recipe, Source};
use shoal_protocol::Error;
use shoal_protocol::frames::{self, Inbox};
use shoal_protocol::reads::{Reply, Request};
use shoal_protocol::turns::{STANDING_EVERY, Standing, Terms};

use crate::common::*;

const TIMEOUT: Duration = Duration::from_secs(4);

/// How long a server lets a silent trainer keep its turn.
const FROZEN_AFTER: Duration = STANDING_EVERY.saturating_mul(3);
const TERMS: Terms = Terms { shape: 0, first_limit: 1, is_straggler: false };

/// Takes all of the server's turns, and queues this many more trainers. Each has a long timeout, and freezes as soon as it
/// has its turn. Their connections stay open for as long as the result is kept.
fn frozen_trainers(service: &Service, mut queued: u32) -> Vec<JoinHandle<Trainer>> {
    let mut trainers = Vec::new();
    while queued > 0 {
        let mut trainer = Trainer::ask(service, Some(TERMS));
        let is_queued = matches!(trainer.next().unwrap(), Standing::Queued { .. });
        queued -= u32::from(is_queued);
        trainers.push(std::thread::spawn(move || {
            is_queued.then(|| trainer.find(|it| matches!(it, Standing::Given { .. })));
            trainer
        }));
    }
    trainers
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
    let _frozen = frozen_trainers(&service, 3 * TIMEOUT.div_duration_f32(FROZEN_AFTER) as u32);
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

/// A trainer that asks for a turn and never ends it. It yields its standings, until its connection fails.
struct Trainer {
    stream: TcpStream,
    inbox: Inbox,
    has_terms: bool,
}

impl Trainer {
    fn ask(service: &Service, terms: Option<Terms>) -> Self {
        let mut stream = TcpStream::connect(service.cluster.address()).unwrap();
        let mut bytes = frames::greeting(None);
        frames::put(
            &mut bytes,
            &Request::Turn { timeout: PATIENCE, priority: None, terms },
            |_| (),
        );
        stream.write_all(&bytes).unwrap();
        Self { stream, inbox: Inbox::new(0), has_terms: terms.is_some() }
    }
}

impl Iterator for Trainer {
    type Item = Standing;

    fn next(&mut self) -> Option<Standing> {
        loop {
            if let Some((Reply::Turn(standing), _)) = self.inbox.take().unwrap() {
                if self.has_terms && matches!(standing, Standing::Queued { .. }) {
                    let mut bytes = Vec::new();
                    frames::put(&mut bytes, &Request::KeepTurn, |_| ());
                    self.stream.write_all(&bytes).ok()?;
                }
                return Some(standing);
            }
            self.inbox.fill(&mut self.stream).ok()?;
        }
    }
}

#[test]
fn an_idle_server_adds_no_turns() {
    let service = Service::start(1);
    let mut holder = Trainer::ask(&service, None);
    assert_eq!(holder.next(), Some(Standing::Given { limit: 1 }));
    let standings = Vec::from_iter(Trainer::ask(&service, None).take(4));
    assert_eq!(standings, [Standing::Queued { is_moving: false }; 4]);
}

#[test]
fn a_frozen_trainer_loses_its_turn() {
    let service = Service::start(1);
    let mut holder = Trainer::ask(&service, Some(TERMS));
    assert_eq!(holder.next(), Some(Standing::Given { limit: 1 }));
    assert!(Trainer::ask(&service, None).take(20).any(|it| it == Standing::Given { limit: 1 }));
}
