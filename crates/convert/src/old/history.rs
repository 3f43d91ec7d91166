//! A graph's history, and the runs of epochs that each leader committed.

use serde::{Deserialize, Serialize};
use shoal_types::Epoch;

const MAX_BRANCHES: usize = 1_024;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryId(pub u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BranchId {
    number: u32,
    pub nonce: u64,
}

pub type Mark = (HistoryId, BranchId, Epoch);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    history: HistoryId,
    restored: bool,
    branches: Vec<(Epoch, BranchId)>,
}

// Their tags in format 11.
shoal_wire::newtype! { HistoryId(u64) }
shoal_wire::message! {
    BranchId { 1: number, 2: nonce }
    Lineage { 1: history, 2: restored, 3: branches }
}

impl Lineage {
    pub fn imported(history: HistoryId, nonce: u64) -> Self {
        let branches = vec![(Epoch::IMPORT, BranchId { number: 0, nonce })];
        Self { history, restored: false, branches }
    }

    pub fn history(&self) -> HistoryId {
        self.history
    }

    pub fn last(&self) -> BranchId {
        self.branches.last().map(|&(_, branch)| branch).unwrap_or_default()
    }

    pub fn restore(&mut self, history: HistoryId) {
        (self.history, self.restored) = (history, true);
    }

    pub fn branch(&mut self, first: Epoch, nonce: u64) {
        self.branches.push((first, BranchId { number: self.last().number + 1, nonce }));
        if self.branches.len() > MAX_BRANCHES {
            self.branches.remove(0);
        }
    }

    pub fn mark(&self, epoch: Epoch) -> Mark {
        let branch = self.branches.iter().rfind(|&&(first, _)| first <= epoch);
        (self.history, branch.map(|it| it.1).unwrap_or_default(), epoch)
    }

    /// Whether the branches are numbered in turn.
    pub fn is_sound(&self) -> bool {
        self.branches.is_sorted_by(|a, b| a.1.number.checked_add(1) == Some(b.1.number))
    }
}
