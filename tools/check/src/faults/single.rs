//! Faults of one server. Full service is expected throughout each of them.

use std::io;
use std::ops::Range;
use std::thread::sleep;
use std::time::Duration;

use rand::Rng;
use shoal_injector::{Host, Link, Switches};

use super::{Fault, Rig};
use crate::record::Service;

/// The length of most faults. It is longer than writes are allowed to stall, so the cluster cannot just
/// wait for the server to come back.
const LONG_MS: Range<u64> = 3500..5000;
/// The length of the other faults, which end before the cluster or its clients treat the server as
/// down.
const BRIEF_MS: Range<u64> = 0..1200;
const BRIEF_SHARE: f64 = 0.25;

/// How many files are damaged at once.
const FILES: Range<usize> = 1..8;
const TEN_YEARS_S: i64 = 10 * 365 * 24 * 3600;

impl Rig<'_> {
    /// Inflicts a fault on one server and lets it last. [`Rig::recover`] undoes it.
    pub(super) fn single(&mut self, fault: Fault, id: usize) -> anyhow::Result<()> {
        self.recorder.phase(&format!("server {id}"), Service::Full);
        let length_ms = if self.random.random_bool(BRIEF_SHARE) { BRIEF_MS } else { LONG_MS };
        let length = Duration::from_millis(self.random.random_range(length_ms));
        let files = self.random.random_range(FILES);
        let mut flips = Vec::new();
        match fault {
            Fault::Stop => self.stop(id),
            Fault::Pause => self.cluster.pause(id),
            Fault::FlipRunning => flips = self.machines[id].flip(files, &mut self.random),
            Fault::FlipStopped => {
                self.cluster.kill(id);
                flips = self.machines[id].flip(files, &mut self.random);
                self.cluster.restart(id)?;
            }
            Fault::FullDisk | Fault::FailedFsync | Fault::ClockJump => self.switch(fault, id)?,
            Fault::NoThreads | Fault::NoDescriptors => self.switch(fault, id)?,
            Fault::SilentName => self.silence_name(id)?,
            Fault::Kill | Fault::PowerLoss | Fault::Wipe | Fault::Rollback | Fault::TornFiles => {
                self.crash(fault, id, files)?;
            }
            _ => self.spoil_links(fault, Host::Server(id)),
        }
        sleep(length);
        if !flips.is_empty() {
            self.while_paused(id, |machine| flips.iter().for_each(|flip| machine.mend(flip)));
        }
        Ok(())
    }

    fn stop(&mut self, id: usize) {
        if let Some(status) = self.cluster.terminate(id).filter(|status| !status.success()) {
            self.recorder.incident(format!("server {id} answered SIGTERM with {status}"));
        }
    }

    fn crash(&mut self, fault: Fault, id: usize, files: usize) -> anyhow::Result<()> {
        if fault == Fault::Rollback && self.random.random() {
            // A copy that is only a little old is the hardest to tell from a plain restart.
            self.back_up(id)?;
            sleep(Duration::from_millis(self.random.random_range(BRIEF_MS)));
        }
        if fault == Fault::PowerLoss {
            self.cut_off(&[id]);
        }
        self.cluster.kill(id);
        let machine = &self.machines[id];
        match fault {
            Fault::PowerLoss => machine.lose_power()?,
            Fault::Wipe => machine.wipe()?,
            Fault::Rollback => machine.roll_back()?,
            Fault::TornFiles => machine.tear(files, &mut self.random)?,
            _ => {}
        }
        Ok(())
    }

    pub(super) fn switch(&mut self, fault: Fault, id: usize) -> io::Result<()> {
        let jump_s = self.random.random_range(-TEN_YEARS_S..TEN_YEARS_S);
        self.machines[id].set(Switches {
            disk_full: fault == Fault::FullDisk,
            fsync_fails: fault == Fault::FailedFsync,
            clock_offset_s: if fault == Fault::ClockJump { jump_s } else { 0 },
            no_threads: fault == Fault::NoThreads,
            no_descriptors: fault == Fault::NoDescriptors,
            ..Switches::default()
        })
    }

    fn silence_name(&self, id: usize) -> io::Result<()> {
        self.network.names.set_silent(id, true);
        for machine in &self.machines {
            machine.set(Switches { silent_name: Some(id), ..Switches::default() })?;
        }
        self.network.reset_connections();
        Ok(())
    }

    fn spoil_links(&self, fault: Fault, victim: Host) {
        let state = if fault == Fault::LossAndDelay { Link::Poor } else { Link::Cut };
        self.network.spoil(state, move |from, to| match fault {
            Fault::CutInbound => to == victim,
            Fault::CutOutbound => from == victim,
            Fault::CutFromServers if from == Host::Clients || to == Host::Clients => false,
            _ => from == victim || to == victim,
        });
    }
}
