//! A model check of a member's return with an old disk.
//!
//! Raft is cut down to what can go wrong: one place in the log, and two would-be leaders with
//! ballots 1 and 2, each with a command of its own. Members may restart, honestly or with any
//! earlier disk, at any step. The rules for having heard enough and for counting an answer are the
//! real ones. No order of steps may commit both commands, and each planted bug must find one that does.

use shoal_replication::quorum::{Heard, heard_enough};
use shoal_replication::token::FirstSeen;
use stateright::{Checker, Model, Property};

/// Member `i` is the candidate of ballot `i + 1`.
const CANDIDATES: usize = 2;

#[derive(Clone, Copy, PartialEq)]
enum Bug {
    VoteBeforeCatchingUp,
    TakeTheVoteButNotTheLog,
    TakeTheLogButNotTheVote,
    HearOneTooFew,
    CountForgottenAnswers,
}

/// A set of members, a bit each.
type Set = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    vote: u8,
    /// The ballot under which the entry was taken, or zero.
    log: u8,
    command: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Starting,
    Asking { heard: Set, unasked: Set, vote: u8, floor: u8 },
    Running { floor: u8 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Campaign {
    NotBegun,
    Voting(Set),
    /// It has the votes, though they may still be on their way to it.
    Won,
    Leading(Set),
    Over,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Member {
    disk: Disk,
    phase: Phase,
    /// When each candidate first saw this member's present token, if it has.
    sighted: [Option<FirstSeen<u8>>; CANDIDATES],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    members: Vec<Member>,
    campaigns: [Campaign; CANDIDATES],
    /// The commands committed, a bit each.
    committed: u8,
    /// The member that has been rolled back and has not caught up.
    forgetful: Option<usize>,
    rollbacks: u8,
    restarts: u8,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Stand(usize),
    Lead(usize),
    /// A candidate's request reaches a member, and the answer comes back.
    Reach {
        candidate: usize,
        member: usize,
    },
    Restart(usize),
    RollBack(usize, Disk),
    Hear {
        member: usize,
        heard: Set,
    },
    TakeTestimony {
        member: usize,
        witness: usize,
    },
}

#[derive(Clone, Copy)]
struct Return {
    members: usize,
    rollbacks: u8,
    restarts: u8,
    bug: Option<Bug>,
}

fn ballot(candidate: usize) -> u8 {
    candidate as u8 + 1
}

impl Return {
    fn is_majority(&self, set: Set) -> bool {
        2 * set.count_ones() as usize > self.members
    }

    fn is_enough(&self, member: usize, heard: Set) -> bool {
        let word = |other| if heard >> other & 1 == 1 { Heard::Trusted } else { Heard::Silent };
        let mut words: Vec<_> = (0..self.members).filter(|m| *m != member).map(word).collect();
        if self.bug == Some(Bug::HearOneTooFew)
            && let Some(silent) = words.iter_mut().find(|word| **word == Heard::Silent)
        {
            *silent = Heard::Trusted;
        }
        heard_enough(true, &words)
    }

    fn stand(&self, state: &mut State, candidate: usize) -> Option<()> {
        let own = &mut state.members[candidate];
        let Phase::Running { floor } = own.phase else { return None };
        (own.disk.log >= floor && own.disk.vote < ballot(candidate)).then_some(())?;
        own.disk.vote = ballot(candidate);
        state.campaigns[candidate] = Campaign::Voting(1 << candidate);
        // The pre-vote has shown it every token.
        let before = Some(FirstSeen { ballot: 0, entries: 0 });
        state.members.iter_mut().for_each(|member| member.sighted[candidate] = before);
        Some(())
    }

    fn reach(&self, state: &mut State, candidate: usize, to: usize) -> Option<()> {
        let (ballot, own) = (ballot(candidate), state.members[candidate].disk);
        let member = &mut state.members[to];
        let Phase::Running { floor } = member.phase else { return None };
        (member.disk.vote <= ballot).then_some(())?;
        let now = FirstSeen { ballot, entries: u64::from(own.log > 0) };
        let first_seen = *member.sighted[candidate].get_or_insert(now);
        let count = |admitted: bool| {
            Set::from(admitted || self.bug == Some(Bug::CountForgottenAnswers)) << to
        };
        match state.campaigns[candidate] {
            Campaign::Voting(votes) if own.log >= member.disk.log.max(floor) => {
                member.disk.vote = ballot;
                let votes = votes | count(first_seen.admits_vote(&ballot));
                state.campaigns[candidate] = Campaign::Voting(votes);
                if self.is_majority(votes) {
                    state.campaigns[candidate] = Campaign::Won;
                }
            }
            Campaign::Leading(holders) => {
                member.disk = own;
                let holders = holders | count(first_seen.admits_acknowledgement(&ballot, 0));
                state.campaigns[candidate] = Campaign::Leading(holders);
                if self.is_majority(holders) {
                    state.committed |= 1 << own.command;
                }
            }
            _ => return None,
        }
        Some(())
    }

    fn restart(&self, state: &mut State, member: usize) {
        let skips = self.bug == Some(Bug::VoteBeforeCatchingUp);
        state.members[member].phase =
            if skips { Phase::Running { floor: 0 } } else { Phase::Starting };
        state.members[member].sighted = [None; CANDIDATES];
        if state.campaigns.get(member).is_some_and(|campaign| *campaign != Campaign::NotBegun) {
            state.campaigns[member] = Campaign::Over;
        }
        // Whoever has yet to take its testimony will find another life there, and begin again.
        for other in &mut state.members {
            if matches!(other.phase, Phase::Asking { unasked, .. } if unasked >> member & 1 == 1) {
                other.phase = Phase::Starting;
            }
        }
    }

    fn ask_members(&self, state: &mut State, member: usize, witness: usize) -> Option<()> {
        let Phase::Asking { heard, unasked, vote, floor } = state.members[member].phase else {
            return None;
        };
        for candidate in (0..CANDIDATES).filter(|c| (heard | 1 << member) >> c & 1 == 0) {
            state.members[witness].sighted[candidate] = None;
        }
        let told = state.members[witness].disk;
        let ignoring = |bug, value| if self.bug == Some(bug) { 0 } else { value };
        let vote = ignoring(Bug::TakeTheLogButNotTheVote, vote.max(told.vote));
        let floor = ignoring(Bug::TakeTheVoteButNotTheLog, floor.max(told.log));
        let (unasked, own) = (unasked & !(1 << witness), &mut state.members[member]);
        own.phase = Phase::Asking { heard, unasked, vote, floor };
        if unasked == 0 {
            own.disk.vote = own.disk.vote.max(vote);
            own.phase = Phase::Running { floor };
        }
        Some(())
    }

    /// Ends overtaken campaigns, and drops what can no longer matter so that equal states meet.
    fn tidy(&self, state: &mut State) {
        for candidate in 0..CANDIDATES {
            if state.members[candidate].disk.vote > ballot(candidate) {
                state.campaigns[candidate] = Campaign::Over;
            }
            if state.campaigns[candidate] == Campaign::Over {
                state.members.iter_mut().for_each(|member| member.sighted[candidate] = None);
            }
        }
        for (index, member) in state.members.iter_mut().enumerate() {
            if matches!(member.phase, Phase::Running { floor } if member.disk.log >= floor) {
                member.phase = Phase::Running { floor: 0 };
                state.forgetful.take_if(|forgetful| *forgetful == index);
            }
        }
    }
}

impl Model for Return {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let phase = Phase::Running { floor: 0 };
        let member = Member { disk: Disk::default(), phase, sighted: [None; CANDIDATES] };
        vec![State {
            members: vec![member; self.members],
            campaigns: [Campaign::NotBegun; CANDIDATES],
            committed: 0,
            forgetful: None,
            rollbacks: self.rollbacks,
            restarts: self.restarts,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let not_begun = (0..CANDIDATES).filter(|c| state.campaigns[*c] == Campaign::NotBegun);
        steps.extend(not_begun.map(Step::Stand));
        steps.extend(
            (0..CANDIDATES).filter(|c| state.campaigns[*c] == Campaign::Won).map(Step::Lead),
        );
        for (member, Member { disk, phase, .. }) in state.members.iter().enumerate() {
            let others = (0..CANDIDATES).filter(|candidate| *candidate != member);
            steps.extend(others.map(|candidate| Step::Reach { candidate, member }));
            if state.restarts > 0 {
                steps.push(Step::Restart(member));
            }
            if state.rollbacks > 0 && state.forgetful.is_none_or(|other| other == member) {
                let earlier = (0..=disk.vote).map(|vote| Disk { vote, ..Disk::default() });
                let same_log = (disk.log..disk.vote).map(|vote| Disk { vote, ..*disk });
                steps.extend(earlier.chain(same_log).map(|disk| Step::RollBack(member, disk)));
            }
            match *phase {
                Phase::Starting => {
                    let sets = (1..1 << self.members).filter(|set| set >> member & 1 == 0);
                    let enough = sets.filter(|heard| self.is_enough(member, *heard));
                    steps.extend(enough.map(|heard| Step::Hear { member, heard }));
                }
                Phase::Asking { unasked, .. } => {
                    let witnesses = (0..self.members).filter(|witness| unasked >> witness & 1 == 1);
                    steps.extend(witnesses.map(|witness| Step::TakeTestimony { member, witness }));
                }
                Phase::Running { .. } => {}
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::Stand(candidate) => self.stand(&mut state, candidate)?,
            Step::Lead(candidate) => {
                // Raft's first entry of a term commits whatever the leader holds before it.
                let (own, ballot) = (&mut state.members[candidate].disk, ballot(candidate));
                *own = Disk {
                    vote: ballot,
                    log: ballot,
                    command: if own.log > 0 { own.command } else { ballot },
                };
                state.campaigns[candidate] = Campaign::Leading(1 << candidate);
            }
            Step::Reach { candidate, member } => self.reach(&mut state, candidate, member)?,
            Step::Restart(member) => {
                state.restarts -= 1;
                self.restart(&mut state, member);
            }
            Step::RollBack(member, disk) => {
                state.rollbacks -= 1;
                (state.members[member].disk, state.forgetful) = (disk, Some(member));
                self.restart(&mut state, member);
            }
            Step::Hear { member, heard } => {
                state.members[member].phase =
                    Phase::Asking { heard, unasked: heard, vote: 0, floor: 0 };
            }
            Step::TakeTestimony { member, witness } => {
                self.ask_members(&mut state, member, witness)?;
            }
        }
        self.tidy(&mut state);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties =
            vec![Property::always(AGREEMENT, |_, state: &State| state.committed.count_ones() < 2)];
        if self.bug.is_none() {
            properties.push(Property::sometimes(
                "the second leader commits after all faults",
                |_, state: &State| {
                    state.committed == 1 << ballot(1)
                        && state.rollbacks + state.restarts == 0
                        && state.forgetful.is_none()
                },
            ));
        }
        properties
    }
}

const AGREEMENT: &str = "one command is committed";

fn check(members: usize, rollbacks: u8, restarts: u8) {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let model = Return { members, rollbacks, restarts, bug: None };
    let checker = model.checker().threads(threads).spawn_dfs().join();
    let states = checker.unique_state_count();
    println!("{members} members, {rollbacks} rollbacks, {restarts} restarts: {states} states");
    checker.assert_properties();
}

#[test]
fn a_returning_member_never_undoes_a_commit() {
    check(3, 2, 2);
    check(4, 1, 0);
    check(5, 1, 0);
}

#[test]
#[ignore = "takes minutes: make model-check"]
fn nor_do_several() {
    check(3, 4, 4);
    check(4, 1, 1);
    check(5, 2, 0);
}

#[test]
fn the_model_finds_every_planted_bug() {
    for (members, bug) in [
        (3, Bug::VoteBeforeCatchingUp),
        (3, Bug::TakeTheVoteButNotTheLog),
        (3, Bug::TakeTheLogButNotTheVote),
        (3, Bug::HearOneTooFew),
        (5, Bug::HearOneTooFew),
        (5, Bug::CountForgottenAnswers),
    ] {
        let model = Return { members, rollbacks: 1, restarts: 0, bug: Some(bug) };
        let path = model.checker().spawn_bfs().join().assert_any_discovery(AGREEMENT);
        println!("{:?}", path.into_actions());
    }
}
