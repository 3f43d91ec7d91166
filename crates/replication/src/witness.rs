//! When a starting member has heard enough of the others.
//!
//! An old disk looks like a plain restart, so every start assumes the worst: that this member
//! helped a majority to decide something, and has forgotten. It must hear from another member of
//! that majority, whichever it was. So the voters that it has *not* heard, with itself, must be
//! too few to be a majority: it needs two of the other two, or three of the other four.
//!
//! A witness that is itself starting counts, or a cold start would never end. One that is known to
//! have forgotten does not. But once every seat has answered there is nobody left to wait for, and
//! the member goes on with the best that was heard.

/// What came back from another voter's address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Word {
    /// It told its vote and its log, and has no reason to doubt them.
    Sound,
    /// It runs on a copy of its disk and has not caught up, or the disk is gone.
    Forgetful,
    /// Nothing.
    Silent,
}

/// Whether a starting member may go on, given the word of each *other* voter of one configuration.
pub fn heard_enough(is_voter: bool, others: &[Word]) -> bool {
    let own = usize::from(is_voter);
    let majority = (others.len() + own) / 2 + 1;
    let unknown = own + others.iter().filter(|word| **word != Word::Sound).count();
    unknown < majority || !others.contains(&Word::Silent)
}
