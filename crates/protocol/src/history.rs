//! Which history an epoch belongs to, so that an epoch number never stands for two contents.
//!
//! When disks are put back to an earlier copy, the catalog forgets epochs and then uses their numbers
//! again. Two identifiers keep the old epochs and the new ones apart:
//!
//! - A [`HistoryId`] is what users see. It changes at an import and at a restore, and at no other time.
//! - A [`BranchId`] covers the restores that nobody can detect, such as images of whole disks. Each
//!   leader of the catalog draws a random number, and the epochs that it commits form one *branch*.
//!   One leader never commits an epoch twice, so a branch and an epoch together name one content.
//!
//! A graph's [`Lineage`] lists its branches. Whoever has seen an epoch keeps a [`Mark`] of it, and
//! checks that mark against every lineage that it meets later.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use shoal_types::{Epoch, mix};

use crate::Error;

/// A lineage remembers this many of its latest branches, and older ones only while they can be read.
const MAX_BRANCHES: usize = 1_024;

/// What an operator should do if it is not known whether a restore was made.
pub const AFTER_A_RESTORE_IN_DOUBT: &str = "Let no writer go on until the server with the longest log \
    runs again, and then see in `shoal graphs` whether the histories are new";

/// Names one history of one graph. It is written as 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HistoryId(pub u64);
shoal_wire::newtype! { HistoryId(u64) }

/// Names the epochs that one leader of the catalog committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BranchId {
    /// The branch's place in its lineage, counted from zero.
    pub number: u32,
    /// The random number of the leader.
    pub nonce: u64,
}
shoal_wire::message! { BranchId { 1: number, 2: nonce } }

/// An epoch, with all that is needed to tell it from another epoch of the same number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// The history in which the epoch was seen.
    pub history: HistoryId,
    /// The branch that holds the epoch.
    pub branch: BranchId,
    /// The epoch.
    pub epoch: Epoch,
}
shoal_wire::message! { Mark { 1: history, 2: branch, 3: epoch } }

/// What a reader believes about the graph's history. It goes with every call, so that a server can
/// refuse a reader from another one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Claim {
    /// The newest epoch that the reader has seen.
    pub seen: Mark,
    /// The branch that holds the epoch being read.
    pub branch: BranchId,
    /// The last branch in the reader's copy of the lineage. A server that has another sends its own
    /// copy, in the cluster's map.
    pub last: BranchId,
}
shoal_wire::message! { Claim { 1: seen, 2: branch, 3: last } }

/// A graph's history, and the branches that it is made of.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lineage {
    history: HistoryId,
    restored: bool,
    /// Each branch with its first epoch, oldest first. Empty until the import is committed. Where the numbers
    /// skip, the branch before the gap only says where the one before it ends.
    branches: Vec<(Epoch, BranchId)>,
}
shoal_wire::message! { Lineage { 1: history, 2: restored, 3: branches } }

impl Lineage {
    /// The lineage of a graph that has just been imported. `nonce` is the random number of the
    /// catalog's leader.
    pub fn imported(history: HistoryId, nonce: u64) -> Self {
        let branches = vec![(Epoch::IMPORT, BranchId { number: 0, nonce })];
        Self { history, restored: false, branches }
    }

    /// The history that users see.
    pub fn history(&self) -> HistoryId {
        self.history
    }

    /// Whether there has been a restore since the import.
    pub fn is_restored(&self) -> bool {
        self.restored
    }

    /// The branch that the newest epoch belongs to.
    pub fn last(&self) -> BranchId {
        self.branches.last().map(|&(_, branch)| branch).unwrap_or_default()
    }

    /// Begins a new history, which shares the epochs so far with the old one.
    pub fn restore(&mut self, history: HistoryId) {
        (self.history, self.restored) = (history, true);
    }

    /// Begins a new branch at the epoch `first`, and forgets the old ones.
    pub fn branch(&mut self, first: Epoch, nonce: u64) {
        self.branch_keeping(first, nonce, |_| false);
    }

    /// The same, but keeps each old branch for whose epochs `is_readable` holds.
    pub fn branch_keeping(
        &mut self,
        first: Epoch,
        nonce: u64,
        is_readable: impl Fn(Range<Epoch>) -> bool,
    ) {
        self.branches.push((first, BranchId { number: self.last().number + 1, nonce }));
        let (all, old) = (&self.branches, self.branches.len().saturating_sub(MAX_BRANCHES));
        let is_needed = |at: usize| is_readable(all[at].0..all[at + 1].0);
        let is_kept = |&at: &usize| at >= old || is_needed(at) || (at > 0 && is_needed(at - 1));
        self.branches = (0..all.len()).filter(is_kept).map(|at| all[at]).collect();
    }

    /// The branch that holds an epoch, unless that has been forgotten.
    pub fn branch_of(&self, epoch: Epoch) -> Option<BranchId> {
        let at = self.branches.iter().rposition(|&(first, _)| first <= epoch)?;
        let (branch, next) = (self.branches[at].1, self.branches.get(at + 1));
        next.is_none_or(|(_, next)| next.number == branch.number.wrapping_add(1)).then_some(branch)
    }

    /// Whether this lineage has had a branch with that one's number, and no longer has it.
    pub fn has_forgotten(&self, BranchId { number, .. }: BranchId) -> bool {
        number < self.last().number && self.branches.iter().all(|(_, own)| own.number != number)
    }

    /// The mark of an epoch. An epoch whose branch has been forgotten gets the default branch.
    pub fn mark(&self, epoch: Epoch) -> Mark {
        Mark { history: self.history, branch: self.branch_of(epoch).unwrap_or_default(), epoch }
    }

    /// Whether the mark is certainly not of this history.
    ///
    /// A mark beyond the end of the lineage is not contradicted, since the lineage may be out of date.
    pub fn contradicts(&self, mark: Mark) -> bool {
        mark.history != self.history || self.has_lost(mark)
    }

    /// Whether the mark's epoch belongs to another branch in this lineage, so that its contents were
    /// lost. The mark's history id is ignored.
    pub fn has_lost(&self, Mark { branch, epoch, .. }: Mark) -> bool {
        let has_forgotten_any = self.branches.len() <= self.last().number as usize;
        if has_forgotten_any && branch == BranchId::default() {
            return false;
        }
        let found = self.branches.iter().position(|(_, own)| own.number == branch.number);
        match found {
            Some(at) => {
                self.branches[at].1 != branch
                    || self.branches.get(at + 1).is_some_and(|&(next, _)| next <= epoch)
            }
            None if self.has_forgotten(branch) => self.branch_of(epoch).is_some(),
            None => {
                branch.number > self.last().number
                    && self.branches.last().is_some_and(|&(first, _)| epoch <= first)
            }
        }
    }

    /// Whether the mark's branch is unknown here. Then this lineage is out of date or of another
    /// history, and must not be used to read the epochs before the mark.
    pub fn is_short_of(&self, mark: Mark) -> bool {
        mark.branch.number > self.last().number && !self.contradicts(mark)
    }

    /// Whether a mark is from a lost history that had more elections than this one. That is so if its
    /// branch comes after the last one here, although this lineage is complete up to `newest`, which is
    /// at or after the mark's epoch.
    pub fn has_passed_by(&self, mark: Mark, newest: Epoch) -> bool {
        mark.epoch <= newest && mark.branch.number > self.last().number
    }

    /// Fails unless a mark that a user has saved is certainly of this lineage, which is complete up to `newest`.
    pub fn check_saved(&self, saved: Mark, newest: Epoch) -> Result<(), Error> {
        let epoch = saved.epoch;
        if newest < epoch || self.has_lost(saved) || self.has_passed_by(saved, newest) {
            return Err(Error::OtherHistory(format!(
                "this `history` was saved at epoch {epoch}, which the graph has lost since: its disks were \
                 put back to an earlier state, so the epoch that was saved may now have other contents"
            )));
        }
        if self.branch_of(epoch).is_none() {
            return Err(Error::OtherHistory(format!(
                "this `history` was saved at epoch {epoch}, over {MAX_BRANCHES} leaders of the catalog ago, so \
                 it can no longer be checked: save the `stamp` of a pinned snapshot instead, which can be \
                 checked for as long as the pin is kept"
            )));
        }
        Ok(())
    }

    /// What a reader with this lineage, who has seen `seen`, claims when it reads `epoch`.
    pub fn claim(&self, seen: Mark, epoch: Epoch) -> Claim {
        // The acknowledgement of a write can name a branch before the reader's lineage has it.
        let ahead = seen.branch.number > self.last().number && seen.epoch <= epoch;
        let branch = if ahead { seen.branch } else { self.mark(epoch).branch };
        Claim { seen, branch, last: self.last() }
    }

    /// A number that two lineages share only if they agree on every epoch that both hold.
    pub fn fingerprint(&self) -> u64 {
        mix(self.history.0 ^ mix(self.last().nonce))
    }
}

impl fmt::Display for HistoryId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for HistoryId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let number = u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16);
        number.map(Self).ok_or_else(|| {
            Error::InvalidArgument(format!(
                "{text:?} is not a history: pass the `history` of a graph, a batch or an ack"
            ))
        })
    }
}

impl fmt::Display for Mark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { history, branch: BranchId { number, nonce }, epoch } = self;
        write!(f, "{history}.{number}.{nonce:x}.{epoch}")
    }
}

impl FromStr for Mark {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse = || {
            let [history, number, nonce, epoch] = text.split('.').collect::<Vec<_>>()[..] else {
                return None;
            };
            let (number, nonce) = (number.parse().ok()?, u64::from_str_radix(nonce, 16).ok()?);
            let (history, epoch) = (history.parse().ok()?, Epoch(epoch.parse().ok()?));
            Some(Self { history, branch: BranchId { number, nonce }, epoch })
        };
        parse().ok_or_else(|| Error::InvalidArgument(format!("{text:?} is not a valid shoal-mark")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lineage(branches: &[(u64, u64)]) -> Lineage {
        let mut lineage = Lineage::imported(HistoryId(1), 100);
        branches.iter().for_each(|&(first, nonce)| lineage.branch(Epoch(first), nonce));
        lineage
    }

    #[test]
    fn a_mark_is_contradicted_only_by_a_lineage_that_gave_its_epoch_away() {
        let before = lineage(&[(10, 101), (20, 102)]);
        let rolled_back = lineage(&[(10, 101), (15, 103)]);
        let contradicted = |by: &Lineage, epoch| by.contradicts(before.mark(Epoch(epoch)));
        assert_eq!([9, 14].map(|epoch| contradicted(&rolled_back, epoch)), [false; 2]);
        assert_eq!([15, 19, 25].map(|epoch| contradicted(&rolled_back, epoch)), [true; 3]);
        for out_of_date in [lineage(&[]), lineage(&[(10, 101)])] {
            assert!((1..30).all(|epoch| !contradicted(&out_of_date, epoch)));
        }
    }

    #[test]
    fn a_mark_of_a_later_branch_is_lost_once_the_lineage_covers_its_epoch() {
        let (mark, now) = (lineage(&[(10, 101), (20, 102)]).mark(Epoch(25)), lineage(&[(5, 103)]));
        assert!(!now.contradicts(mark) && !now.has_passed_by(mark, Epoch(24)));
        assert!(now.has_passed_by(mark, Epoch(25)));
    }

    #[test]
    fn a_restore_contradicts_every_old_mark_but_keeps_the_shared_epochs() {
        let mut restored = lineage(&[(10, 101)]);
        let mark = restored.mark(Epoch(12));
        restored.restore(HistoryId(2));
        assert!(restored.contradicts(mark) && !restored.has_lost(mark));
        assert_eq!(mark.to_string().parse(), Ok(mark));
    }
}
