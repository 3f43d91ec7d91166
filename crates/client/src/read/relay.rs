//! Passes the answers that one thread has received to the thread of the read that they are for.
//!
//! The servers' reports go with them, and count towards that read's majorities, since their calls were sent while
//! it ran. A read never depends on a relay: it asks for whatever has not come.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, TryRecvError};

use shoal_protocol::Error;

use super::session::Session;
use super::task::{Chunk, Parcel, Sink};

/// A read gives up on a relay that has been silent for the time that the read has left, divided by this.
const SILENCE_DIVISOR: u32 = 4;

impl Session<'_> {
    /// Takes parcels until their senders are done. Returns whether it took them all.
    pub(super) fn take_parcels(
        &mut self,
        parcels: &Receiver<Parcel>,
        sink: &mut Sink,
    ) -> Result<bool, Error> {
        let deadline = self.deadline;
        while let Some(parcel) = deadline.share(SILENCE_DIVISOR).receive(parcels)? {
            self.check_interrupted()?;
            match parcel {
                Parcel::Report(sent, report) => self.overhear(sent, &report),
                Parcel::Chunk(chunk, body) => {
                    if deadline.passed() || sink(Chunk { body: &body, ..chunk }).is_err() {
                        return Ok(false);
                    }
                }
            }
        }
        Ok(matches!(parcels.try_recv(), Err(TryRecvError::Disconnected)))
    }

    /// Takes the reports of threads that put their answers in place themselves, until those are done or get no more.
    /// They set `has_answers` with each.
    pub(super) fn take_reports(
        &mut self,
        parcels: &Receiver<Parcel>,
        has_answers: &AtomicBool,
    ) -> Result<(), Error> {
        while !self.deadline.passed() {
            match self.deadline.share(SILENCE_DIVISOR).receive(parcels)? {
                Some(Parcel::Report(sent, report)) => self.overhear(sent, &report),
                _ if has_answers.swap(false, Relaxed) => {}
                _ => break,
            }
            self.check_interrupted()?;
        }
        Ok(())
    }
}
