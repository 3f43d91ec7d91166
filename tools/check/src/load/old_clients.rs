//! Keeps calling through the clients that saw epochs which a restore has since lost. No call of theirs
//! may be answered.
//!
//! These clients also keep the host's shared caches alive, with rows from the lost epochs in them. That
//! tests that the new clients do not use such rows.

use std::time::Duration;

use shoal_client::{Call, Write};

use super::{Load, Numbered, READ_TIMEOUT};

const PAUSE: Duration = Duration::from_millis(100);

pub fn run(load: &Load, clients: &[Numbered]) {
    let (mut random, call) = (load.random(usize::MAX), Call::default());
    for (turn, Numbered { number, client }) in clients.iter().cycle().enumerate() {
        if !load.is_running() {
            return;
        }
        let ids = &load.nodes.several(2, &mut random);
        let (made, answered) = load.recorder.time(*number, READ_TIMEOUT, || match turn % 2 {
            0 => client.features(ids, &call).is_ok(),
            _ => client.write(&Write { src: ids, dst: ids, ..Write::default() }, &call).is_ok(),
        });
        load.recorder.old_call(made, answered);
        std::thread::sleep(PAUSE);
    }
}
