//! Keeps calling through the clients that saw epochs which a restore has since lost. No call of theirs
//! may be answered.
//!
//! These clients also keep the host's shared caches alive, with rows from the lost epochs in them. That
//! tests that the new clients do not use such rows.

use std::sync::atomic::Ordering;
use std::time::Duration;

use shoal_client::{Call, Source, Write};

use super::{Load, Numbered, READ_TIMEOUT, typed_reads};
use crate::record::{Contents, Question};
use crate::typed;

const PAUSE: Duration = Duration::from_millis(100);

pub fn run(load: &Load, clients: &[Numbered]) {
    let (mut random, call) = (load.random(usize::MAX), Call::default());
    for (turn, Numbered { number, client }) in clients.iter().cycle().enumerate() {
        if !load.is_running() {
            return;
        }
        let (import, ids) = (load.nodes.import, &load.nodes.several(2, &mut random));
        let (made, answered) = load.recorder.time(*number, READ_TIMEOUT, || match turn % 2 {
            0 if import.typed => {
                let question =
                    Question { seeds: ids.clone(), features: true, ..Question::default() };
                typed_reads::sample(import, &Source::Live(client.clone()), &question).is_ok()
            }
            _ if import.typed => {
                let loops = Contents { src: ids.clone(), dst: ids.clone(), ..Contents::default() };
                let write = typed::written(import, &loops, Some(load.now.load(Ordering::Relaxed)));
                shoal_bridge::with_write(&write, None, |write| client.write(write, &call)).is_ok()
            }
            0 => client.features(ids, &call).is_ok(),
            _ => client.write(&Write { src: ids, dst: ids, ..Write::default() }, &call).is_ok(),
        });
        load.recorder.old_call(made, answered);
        std::thread::sleep(PAUSE);
    }
}
