//! How many other members a starting member must hear from.
//!
//! A restart on an old disk looks like any other restart. So each start assumes that this member helped
//! a majority to decide something, and has forgotten it. To find out, it must hear from another member
//! of that majority, whichever majority it was. That is certain once the voters that it has *not* heard
//! from, together with itself, are too few to be a majority. So in a group of three it needs both of
//! the others, and in a group of five three of the other four.
//!
//! The answer of a member that is itself starting counts, or else a group whose members all restart
//! together could never go on. A member that is known to have lost its state does not count. Once every
//! address has answered there is nobody left to wait for, and `rejoin` decides whether what was heard
//! is enough.

/// What a starting member heard from another voter's address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Heard {
    /// The voter sent its vote and the end of its log, and its disk is not a copy.
    Trusted,
    /// The voter's state cannot be relied on. It runs on a copy of its disk and has not caught up, or
    /// its disk is gone.
    Forgetful,
    /// Nothing answered.
    Silent,
}

/// How many of a group's voters must answer, itself included, before a starting voter may go on.
pub fn needed_for_a_start(voters: usize) -> usize {
    let is_enough = |&answering: &usize| {
        let heard = |other| if other < answering { Heard::Trusted } else { Heard::Silent };
        heard_enough(true, &Vec::from_iter((1..voters).map(heard)))
    };
    (1..voters).find(is_enough).unwrap_or(voters)
}

/// Whether a starting member may go on, given what it heard from each *other* voter in one set of
/// voters. During a change of members there are two such sets.
pub fn heard_enough(is_voter: bool, others: &[Heard]) -> bool {
    let own = usize::from(is_voter);
    let majority = (others.len() + own) / 2 + 1;
    let unknown = own + others.iter().filter(|answer| **answer != Heard::Trusted).count();
    unknown < majority || !others.contains(&Heard::Silent)
}
