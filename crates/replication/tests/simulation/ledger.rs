//! The state machine under test, its clients, and the judge that watches all of them.
//!
//! The state is the list of commands applied. Every server's list must be a prefix of one list, so
//! an acknowledged command that is lost shows as soon as another takes its place.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shoal_replication::{Error, Group, LogIndex, StateMachine};

#[derive(Default)]
pub struct Judge {
    /// The one list.
    pub history: Vec<u64>,
    /// The length of its part that ends with the last acknowledged command.
    pub acknowledged: usize,
    pub reads: u64,
    pub violation: Option<String>,
    /// Commands of which the proposer was told that nothing happened.
    turned_away: BTreeSet<u64>,
    proposed: u64,
}

impl Judge {
    pub fn require(&mut self, holds: bool, otherwise: impl FnOnce() -> String) {
        if !holds && self.violation.is_none() {
            self.violation = Some(otherwise());
        }
    }
}

#[derive(Clone)]
pub struct Ledger {
    pub commands: Arc<Mutex<Vec<u64>>>,
    pub judge: Arc<Mutex<Judge>>,
    /// Added to every snapshot.
    pub padding_bytes: usize,
}

static UNCHANGING: &[u8] = b"the end of a snapshot";

impl StateMachine for Ledger {
    fn apply(&mut self, _: LogIndex, command: &[u8]) -> io::Result<Bytes> {
        // A command of this length is only there to fill the log.
        if command.len() == 1 << 20 {
            return Ok(Bytes::new());
        }
        let command = u64::from_le_bytes(command.try_into().unwrap());
        let (mut commands, mut judge) = (self.commands.lock(), self.judge.lock());
        let place = commands.len();
        commands.push(command);
        if judge.history.len() == place {
            judge.history.push(command);
        }
        let agrees = judge.history[place] == command;
        judge.require(agrees, || format!("two commands were applied in place {place}"));
        let allowed = !judge.turned_away.contains(&command);
        judge.require(allowed, || format!("command {command} was turned away, yet applied"));
        Ok(commands.len().to_le_bytes().to_vec().into())
    }

    fn snapshot(&mut self) -> Vec<Bytes> {
        let padding = vec![7u8; self.padding_bytes];
        let bytes = Bytes::from(shoal_wire::encode(&(padding, self.commands.lock().clone())));
        // The last part is the same buffer in every snapshot, so it is written only once.
        let half = bytes.len() / 2;
        vec![bytes.slice(..half), bytes.slice(half..), Bytes::from_static(UNCHANGING)]
    }

    fn restore(&mut self, snapshot: &[Bytes]) -> io::Result<()> {
        let snapshot = snapshot.concat();
        let snapshot = snapshot.strip_suffix(UNCHANGING).unwrap();
        let (_, restored): (Vec<u8>, Vec<u64>) = shoal_wire::decode(snapshot).unwrap();
        let (mut commands, mut judge) = (self.commands.lock(), self.judge.lock());
        let sound = restored.len() >= commands.len() && judge.history.starts_with(&restored);
        judge.require(sound, || "a snapshot is old, or not of the history".into());
        *commands = restored;
        Ok(())
    }
}

impl Ledger {
    /// Proposes at one server for ever, whether it leads or not.
    pub async fn write(self, group: Group) {
        loop {
            let command = {
                let mut judge = self.judge.lock();
                judge.proposed += 1;
                judge.proposed
            };
            let outcome = group.propose(command.to_le_bytes().to_vec().into()).await;
            self.judge_proposal(command, outcome.map(|applied| applied.reply));
            tokio::time::sleep(Duration::from_millis(40)).await;
        }
    }

    fn judge_proposal(&self, command: u64, outcome: Result<Bytes, Error>) {
        let mut judge = self.judge.lock();
        match outcome {
            Ok(reply) => {
                let length = usize::from_le_bytes(reply[..].try_into().unwrap());
                let applied = judge.history[length - 1] == command;
                judge.require(applied, || format!("command {command} got another's reply"));
                judge.acknowledged = judge.acknowledged.max(length);
            }
            Err(Error::InDoubt(_)) => {}
            Err(_) => drop(judge.turned_away.insert(command)),
        }
    }

    /// Reads at one server for ever.
    pub async fn read(self, group: Group) {
        loop {
            let acknowledged = self.judge.lock().acknowledged;
            if group.read_index().await.is_ok() {
                let seen = self.commands.lock().len();
                let mut judge = self.judge.lock();
                judge.reads += 1;
                judge.require(seen >= acknowledged, || {
                    format!("a read saw {seen} commands after {acknowledged} were acknowledged")
                });
            }
            tokio::time::sleep(Duration::from_millis(130)).await;
        }
    }
}
