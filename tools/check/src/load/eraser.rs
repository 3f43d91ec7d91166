//! The thread that erases nodes, and then creates their ids anew so that the load has them again.

use std::thread::sleep;
use std::time::Duration;

use rand::Rng;
use shoal_client::Call;
use shoal_types::Epoch;

use super::writer::Writer;
use super::{Load, Numbered};
use crate::record::Erasure;
use crate::typed::{TYPES, id_of, type_of};

/// Longer than any fault. Only an answer tells an erasure's epoch, so the call must outlast them.
const TIMEOUT: Duration = Duration::from_secs(240);

/// The longest that it waits for one erasure to finish before it begins the next.
const MAX_WAIT: Duration = Duration::from_secs(12);

pub fn run(load: &Load, thread: usize, clients: &[Numbered]) {
    let (mut random, mut writer) = (load.random(!thread), Writer::new(load, thread, clients));
    let (import, Numbered { number, client }) = (load.nodes.import, &clients[0]);
    // A restore may have kept an erasure, and lost the write after it.
    let mut missing =
        Vec::from_iter(load.nodes.all().into_iter().filter(|&id| import.may_erase(id)));
    let wait = |epoch, timeout| {
        let finished =
            client.await_erasure(epoch, &Call { timeout: Some(timeout), ..Call::default() })?;
        if finished.away.is_empty() {
            load.recorder.erasures_finished(epoch);
        }
        Ok::<_, shoal_protocol::Error>(finished.away)
    };
    let mut last = load.recorder.last_erasure();
    loop {
        writer.insist(&missing, TIMEOUT);
        if !load.is_running() {
            break;
        }
        let pause = MAX_WAIT.mul_f64(random.random::<f64>().powi(3));
        last.map_or_else(|| sleep(pause), |epoch: Epoch| drop(wait(epoch, pause)));

        missing = load.nodes.several(100, &mut random);
        let own_type = type_of(missing[0]);
        missing.retain(|&id| import.may_erase(id) && (!import.typed || type_of(id) == own_type));
        let (node_type, ids) = match import.typed {
            true => (TYPES[own_type], missing.iter().copied().map(id_of).collect()),
            false => ("", missing.clone()),
        };
        let _leave = load.recorder.leave_to_write();
        let (call, outcome) = load.recorder.time(*number, TIMEOUT, || {
            client.begin_erasing(
                node_type,
                &ids,
                &Call { timeout: Some(TIMEOUT), ..Call::default() },
            )
        });
        last = outcome.as_ref().ok().copied().or(last);
        let (ids, outcome) = (missing.clone(), outcome.map_err(Into::into));
        load.recorder.erasure(Erasure { call, ids, outcome, finished: None });
    }
    writer.run();
    match last.map_or(Ok(Vec::new()), |epoch| wait(epoch, TIMEOUT)) {
        Ok(away) if away.is_empty() => {}
        outcome => load
            .recorder
            .incident(format!("the last erasure did not finish everywhere: {outcome:?}")),
    }
}
