//! The thread that looks for answers from replicas that have lost writes.
//!
//! A client refuses an epoch older than one it has seen, so only a new client can be misled by such a
//! replica, and only until the replica's old epoch has expired. Ordinary readers spend that time
//! waiting for their deadlines. This thread uses a new client for each call, asks only the partitions
//! at risk, and has a short timeout.

use std::time::Duration;

use shoal_client::{Call, Client, Options, Source};

use super::reader::summary_of_rows;
use super::typed_reads::focus;
use super::{Load, NO_CACHE};
use crate::record::{At, Question, Read, Service};

const TIMEOUT: Duration = Duration::from_millis(400);
const PAUSE: Duration = Duration::from_millis(20);

pub fn run(load: &Load) {
    let (import, mut turn) = (load.nodes.import, 0);
    while load.is_running() {
        load.recorder.sleep(PAUSE);
        let Some(Service::Forgetful(at_risk)) = load.recorder.service() else { continue };
        turn += 1;
        let partition = at_risk.get(turn % at_risk.len().max(1));
        let within = |id: &&i64| {
            import.has_x(**id)
                && [import.owner_of(**id), import.shard_of(**id)]
                    .iter()
                    .all(|p| Some(p) == partition)
        };
        if let Some(&id) = import.owners.keys().find(within) {
            probe(load, id);
        }
    }
}

fn probe(load: &Load, id: i64) {
    let question = Question { seeds: vec![id], features: true, ..Question::default() };
    let options = Options {
        timeout: TIMEOUT,
        cache_bytes: Some(NO_CACHE),
        same_host: false,
        ..Options::default()
    };
    let (call, rows) = load.recorder.time(load.recorder.next_client(), 2 * TIMEOUT, || {
        let source = Source::Live(Client::connect(load.address, options)?);
        let (source, ids) = focus(load.nodes.import, source, &question)?;
        source.features(&ids, &Call::default())
    });
    let outcome = rows.map(|rows| summary_of_rows(&question, &rows, &rows.x)).map_err(Into::into);
    load.recorder.read(Read {
        call,
        same_host: false,
        at: At::Newest,
        question,
        outcome,
        is_tried_again: false,
    });
}
