//! Every order in which the servers of two histories can write, lag, meet and give way.
//!
//! The rulings are those of the real [`Side::rule`]. Around it, the model takes the steps of the server's
//! `restore::meeting` one at a time: look, hold each member, ask the other side again, leave. Any member may
//! be silent at any step, and a server may learn late that its log's last entry was committed. To keep
//! the search short, only one server of each side is in the middle of those steps at a time.

use std::collections::BTreeMap;

use shoal_catalog::histories::{Answer, Point, Ruling, Side, Trail};
use stateright::{Checker, HasDiscoveries, Model, Property};

/// Both histories have the first entry. Each has a second of its own, and then at most one change.
const PARTED: u64 = 2;
const CHANGED: u64 = 3;

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    None,
    HoldsNobody,
    DoesNotAskAgain,
}

struct Fork {
    /// The history in which each server begins.
    homes: Vec<usize>,
    flaw: Flaw,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Server {
    has_change: bool,
    is_stopped: bool,
    has_left: bool,
    meeting: Option<Meeting>,
}

/// A server that means to give way: what it saw at first, and what the members have answered since.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Meeting {
    worked: bool,
    other: Side,
    answers: BTreeMap<String, Answer>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    servers: Vec<Server>,
    is_acknowledged: [bool; 2],
    has_abandoned_a_change: bool,
}

/// A set of servers is a bit mask.
#[derive(Clone, Debug, PartialEq)]
enum Event {
    /// These servers of a history store its change. It is acknowledged if they are a majority.
    Write(usize, u8),
    /// A server meets another, while only these servers answer.
    Meet(usize, usize, u8),
    /// It holds its next member, or finds it silent.
    Hold(usize, bool),
    Decide(usize),
    /// Its holds run out.
    Lapse(usize),
}

fn is_in(set: u8, server: usize) -> bool {
    set & (1 << server) != 0
}

impl Fork {
    fn members(&self, history: usize) -> Vec<usize> {
        (0..self.homes.len()).filter(|&it| self.homes[it] == history).collect()
    }

    fn is_free(&self, world: &World, server: usize) -> bool {
        let holds =
            |it: &Meeting| matches!(it.answers.get(&server.to_string()), Some(Answer::Here(_)));
        let mut meetings = world.servers.iter().flat_map(|it| &it.meeting);
        let is_held = self.flaw != Flaw::HoldsNobody && meetings.any(holds);
        !(is_held || world.servers[server].is_stopped || world.servers[server].has_left)
    }

    fn is_majority(&self, world: &World, history: usize, set: u8) -> bool {
        let members = self.members(history);
        let free = members.iter().filter(|&&it| is_in(set, it) && self.is_free(world, it));
        2 * free.count() > members.len()
    }

    fn side(&self, world: &World, server: usize, answering: u8) -> Side {
        let home = self.homes[server];
        let works = self.is_free(world, server) && self.is_majority(world, home, answering);
        let has_change =
            if works { world.is_acknowledged[home] } else { world.servers[server].has_change };
        let (leader, revision) = (10 + home as u64, if has_change { CHANGED } else { PARTED });
        let names = |servers: Vec<usize>| servers.iter().map(usize::to_string).collect();
        Side {
            address: server.to_string(),
            trail: Trail { revision, leaders: vec![(1, 1), (PARTED, leader)] },
            committed: if works { revision } else { PARTED },
            last_change: match has_change {
                true => Point { revision, leader },
                false => Point { revision: 1, leader: 1 },
            },
            members: names(self.members(home)),
            roster: names(Vec::from_iter(0..self.homes.len())),
            works,
            is_stopped: world.servers[server].is_stopped,
            ..Side::default()
        }
    }

    fn answer(&self, world: &World, member: usize, answers: bool) -> (String, Answer) {
        let answer = match (answers, world.servers[member].has_left) {
            (false, _) => Answer::Silent,
            (true, true) => Answer::Gone,
            (true, false) => Answer::Here(self.side(world, member, 0).into()),
        };
        (member.to_string(), answer)
    }
}

impl Model for Fork {
    type State = World;
    type Action = Event;

    fn init_states(&self) -> Vec<World> {
        vec![World { servers: vec![Server::default(); self.homes.len()], ..World::default() }]
    }

    fn actions(&self, world: &World, events: &mut Vec<Event>) {
        let (all, sets) = (0..self.homes.len(), 0..1 << self.homes.len());
        events.extend(sets.clone().flat_map(|set| [Event::Write(0, set), Event::Write(1, set)]));
        for server in all.filter(|&it| !world.servers[it].has_left) {
            let home = self.homes[server];
            let Some(meeting) = &world.servers[server].meeting else {
                let is_busy =
                    self.members(home).iter().any(|&it| world.servers[it].meeting.is_some());
                for other in self.members(1 - home).into_iter().filter(|_| !is_busy) {
                    let sets = sets.clone().filter(|_| !world.servers[other].has_left);
                    events.extend(
                        sets.filter(|&set| is_in(set, server) && is_in(set, other))
                            .map(|set| Event::Meet(server, other, set)),
                    );
                }
                continue;
            };
            events.push(Event::Lapse(server));
            match meeting.answers.len() < self.members(home).len() {
                true => events.extend([Event::Hold(server, true), Event::Hold(server, false)]),
                false => events.push(Event::Decide(server)),
            }
        }
    }

    fn next_state(&self, before: &World, event: Event) -> Option<World> {
        let mut world = before.clone();
        match event {
            Event::Write(history, set) => {
                for member in self.members(history) {
                    world.servers[member].has_change |=
                        is_in(set, member) && self.is_free(before, member);
                }
                world.is_acknowledged[history] |= self.is_majority(before, history, set);
            }
            Event::Meet(server, other, set) => {
                let (ours, other) = (self.side(before, server, set), self.side(before, other, set));
                let members = self.members(self.homes[server]).into_iter();
                let answers = members.map(|it| self.answer(before, it, is_in(set, it))).collect();
                match ours.rule(&other, &answers) {
                    Ruling::Stay => return None,
                    Ruling::Stop => world.servers[server].is_stopped = true,
                    Ruling::GiveWay => {
                        let meeting = Meeting { worked: ours.works, other, answers: [].into() };
                        world.servers[server].meeting = Some(meeting);
                    }
                }
            }
            Event::Hold(server, answers) => {
                let meeting = world.servers[server].meeting.as_mut()?;
                let member = self.members(self.homes[server])[meeting.answers.len()];
                meeting.answers.extend([self.answer(before, member, answers || member == server)]);
            }
            Event::Decide(server) => {
                let Meeting { worked, mut other, answers } =
                    world.servers[server].meeting.take()?;
                if self.flaw != Flaw::DoesNotAskAgain {
                    other = self.side(before, other.address.parse().unwrap(), u8::MAX);
                }
                let ours = Side { works: worked, ..self.side(before, server, 0) };
                if ours.rule(&other, &answers) == Ruling::GiveWay {
                    world.servers[server] = Server { has_left: true, ..Server::default() };
                    world.has_abandoned_a_change |= world.is_acknowledged[self.homes[server]];
                }
            }
            Event::Lapse(server) => world.servers[server].meeting = None,
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn has_given_way(fork: &Fork, world: &World, history: usize) -> bool {
            fork.members(history).iter().all(|&it| world.servers[it].has_left)
        }
        vec![
            Property::<Self>::always("no change is abandoned", |_, it| !it.has_abandoned_a_change),
            Property::<Self>::always("one side keeps a majority of its logs", |fork, world| {
                [0, 1].map(|history| fork.members(history)).iter().any(|members| {
                    let staying = members.iter().filter(|&&it| !world.servers[it].has_left);
                    2 * staying.count() > members.len()
                })
            }),
            Property::<Self>::always("nobody stops without a change", |_, world| {
                let is_in_doubt = |it: &Server| it.has_change || it.has_left;
                world.servers.iter().any(is_in_doubt)
                    || !world.servers.iter().any(|it| it.is_stopped)
            }),
            Property::<Self>::sometimes("the first gives way to a change", |fork, world| {
                world.is_acknowledged[1] && has_given_way(fork, world, 0)
            }),
            Property::<Self>::sometimes("the second gives way to a change", |fork, world| {
                world.is_acknowledged[0] && has_given_way(fork, world, 1)
            }),
            Property::<Self>::sometimes("two without changes become one", |fork, world| {
                world.is_acknowledged == [false; 2]
                    && (has_given_way(fork, world, 0) || has_given_way(fork, world, 1))
            }),
            Property::<Self>::sometimes("both stop", |_, world| {
                world.is_acknowledged == [true; 2] && world.servers.iter().all(|it| it.is_stopped)
            }),
        ]
    }
}

fn check(homes: &[usize], flaw: Flaw) -> impl Checker<Fork> + use<> {
    let checker = Fork { homes: homes.to_vec(), flaw }.checker();
    checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join()
}

#[test]
fn no_order_of_events_gives_up_an_acknowledged_change() {
    for homes in [&[0, 1][..], &[0, 0, 1, 1], &[0, 0, 0, 1]] {
        let checked = check(homes, Flaw::None);
        println!("{homes:?}: {} states", checked.unique_state_count());
        checked.assert_properties();
    }
}

#[test]
fn the_members_must_be_held_and_the_other_side_asked_again() {
    check(&[0, 0, 0, 1], Flaw::HoldsNobody).assert_any_discovery("no change is abandoned");
    check(&[0, 0, 1, 1], Flaw::DoesNotAskAgain)
        .assert_any_discovery("one side keeps a majority of its logs");
}
