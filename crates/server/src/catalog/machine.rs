//! The catalog as the state machine of a Raft group.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use shoal_catalog::{Catalogs, States};
use shoal_replication::{LogIndex, StateMachine};
use tokio::sync::watch;

use super::agreement::Recent;
use super::past::Known;
use super::wire;

/// Applies Raft entries, and publishes each new state to this member's other tasks.
pub(super) struct Machine {
    catalog: Catalogs,
    shown: watch::Sender<Arc<States>>,
    recent: Recent,
    known: Known,
}

impl Machine {
    pub fn new(recent: Recent, known: Known) -> (Self, watch::Receiver<Arc<States>>) {
        let (shown, state) = watch::channel(Arc::default());
        (Self { catalog: Catalogs::default(), shown, recent, known }, state)
    }

    fn show(&self) {
        let states = self.catalog.states();
        self.recent.note(&states);
        self.known.advance_to(states.root.clone());
        self.shown.send_replace(Arc::new(states));
    }
}

impl StateMachine for Machine {
    fn apply(&mut self, index: LogIndex, command: &[u8]) -> io::Result<Bytes> {
        let Ok(entry) = wire::decode(command) else {
            return Err(io::Error::other(format!(
                "entry {index} of the catalog's log cannot be decoded. Run the same release as the \
                 other servers, or else report this and start it with an empty data folder"
            )));
        };
        let verdicts = self.catalog.apply(entry);
        self.show();
        Ok(wire::encode(&verdicts))
    }

    fn snapshot(&mut self) -> Vec<Bytes> {
        self.catalog.snapshot()
    }

    fn restore(&mut self, snapshot: &[Bytes]) -> io::Result<()> {
        self.catalog = Catalogs::from_snapshot(snapshot).ok_or(io::ErrorKind::InvalidData)?;
        self.show();
        Ok(())
    }

    fn preview(&self, snapshot: Option<&[Bytes]>, commands: &[Bytes]) {
        let entries = commands.iter().map_while(|command| wire::decode(command).ok());
        if let Some(root) = Catalogs::outline(snapshot, entries) {
            self.known.advance_to(Arc::new(root));
        }
    }
}
