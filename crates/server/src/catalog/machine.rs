//! The catalog as the state machine of a Raft group.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use shoal_catalog::{Catalogs, States};
use shoal_replication::{LogIndex, StateMachine};
use tokio::sync::watch;

use super::wire;

/// Applies entries, and shows each new state to the rest of the member.
pub(super) struct Machine {
    catalog: Catalogs,
    shown: watch::Sender<Arc<States>>,
}

impl Machine {
    pub fn new() -> (Self, watch::Receiver<Arc<States>>) {
        let (shown, state) = watch::channel(Arc::default());
        (Self { catalog: Catalogs::default(), shown }, state)
    }

    fn show(&self) {
        self.shown.send_replace(Arc::new(self.catalog.states()));
    }
}

impl StateMachine for Machine {
    fn apply(&mut self, _: LogIndex, command: &[u8]) -> Bytes {
        let verdicts =
            wire::decode(command).map(|entry| self.catalog.apply(entry)).unwrap_or_default();
        self.show();
        wire::encode(&verdicts)
    }

    fn snapshot(&mut self) -> Vec<Bytes> {
        self.catalog.snapshot()
    }

    fn restore(&mut self, snapshot: &[Bytes]) -> io::Result<()> {
        self.catalog = Catalogs::from_snapshot(snapshot).ok_or(io::ErrorKind::InvalidData)?;
        self.show();
        Ok(())
    }
}
