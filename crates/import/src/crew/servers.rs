//! The workers that an importer has hired.

use std::time::{Duration, Instant};

use futures::stream::{AbortHandle, BoxStream, SelectAll, abortable};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use shoal_partition::{Chore, Crew, Done, Order};
use tokio::time::timeout;

use super::dealing;
use super::link::{Event, Inputs, Link};
use super::messages::{Failure, News, Offer, Request, Stage};
use super::paces::Paces;
use super::schedule::{Command, Schedule};
use crate::Error;
use crate::cluster::{Cluster, Placement};
use crate::upload::GRACE;

/// How often the schedule is asked whether a task is overdue.
const TICK: Duration = Duration::from_millis(20);
/// How long a worker may take to end. One whose task waits for a hung mount never does, and goes on sending heartbeats.
const LEAVING: Duration = Duration::from_secs(15);

pub(crate) struct Servers<'a> {
    cluster: &'a Cluster<'a>,
    job: u64,
    addresses: Vec<String>,
    cores: Vec<usize>,
    pub(super) room_bytes: u64,
    state: Mutex<State<'a>>,
}

struct State<'a> {
    /// What happens to each worker, with its number.
    events: SelectAll<BoxStream<'a, (usize, Event)>>,
    members: Vec<Member>,
    paces: Paces,
    /// See the fields of [`Stage`].
    serial: u64,
    targets: (u64, Vec<Vec<String>>),
}

struct Member {
    /// Ends its link, which would otherwise replace a worker that has been dismissed.
    link: AbortHandle,
    /// The way to its worker, while it has one.
    inputs: Option<Inputs>,
    /// Why it gets no more tasks. Its server may still have files for the others.
    failure: Option<String>,
}

impl<'a> Servers<'a> {
    /// Each of the `links` has a worker, which has made one of the `offers`.
    pub(super) fn new(
        cluster: &'a Cluster<'a>,
        job: u64,
        links: Vec<Link>,
        offers: &[Offer],
    ) -> Self {
        let addresses = Vec::from_iter(links.iter().map(|it| it.address.clone()));
        let (events, members) = (links.into_iter().enumerate())
            .map(|(worker, link)| {
                let (events, link) = abortable(link.events(cluster).map(move |it| (worker, it)));
                (events.boxed(), Member { link, inputs: None, failure: None })
            })
            .unzip::<_, _, Vec<_>, _>();
        let state = Mutex::new(State {
            events: events.into_iter().collect(),
            members,
            paces: Paces::new(addresses.len()),
            serial: 0,
            targets: Default::default(),
        });
        let cores = offers.iter().map(|it| it.cores).collect();
        Self { cluster, job, addresses, cores, room_bytes: 0, state }
    }

    /// Says where the partitions that are built from now on go.
    pub fn deliver_to(&self, placement: &Placement) {
        let addresses = placement.partitions.iter().map(|it| it.addresses.clone());
        self.state.lock().targets = (placement.graph.0, addresses.collect());
    }

    /// Has the workers delete their files, and returns the servers that should not be asked again. The server of a worker
    /// that cannot be reached, or is stuck, deletes them by itself in the end.
    pub fn dismiss(self) -> Vec<String> {
        let State { mut events, mut members, .. } = self.state.into_inner();
        members.iter().flat_map(|it| &it.inputs).for_each(|it| it.send(&Request::Leave));
        let start = Instant::now();
        let is_awaited = |it: &Member| {
            let may_return = it.failure.is_none() && start.elapsed() < GRACE;
            !it.link.is_aborted() && (it.inputs.is_some() || may_return)
        };
        while start.elapsed() < LEAVING && members.iter().any(is_awaited) {
            match self.cluster.runtime.block_on(async { timeout(TICK, events.next()).await }) {
                Ok(Some((worker, Event::Joined(inputs)))) => {
                    members[worker].inputs.insert(inputs).send(&Request::Leave);
                }
                Ok(Some((worker, Event::Left(_) | Event::Failed(_)))) => {
                    members[worker].link.abort()
                }
                Ok(None) => break,
                Ok(Some((_, Event::News(..)))) | Err(_) => {}
            }
        }
        let is_unfit = |it: &Member| it.failure.is_some() || is_awaited(it);
        let failed = self.addresses.into_iter().zip(members).filter(|it| is_unfit(&it.1));
        failed.map(|it| it.0).collect()
    }

    /// The worker of each chore.
    fn deal(
        &self,
        state: &State<'_>,
        order: &Order,
        chores: &[Chore],
        paces: &[f64],
    ) -> Vec<usize> {
        if !order.builds() {
            return dealing::workers(chores, paces, &self.cores);
        }
        let targets = chores.iter().map(|it| state.targets.1[it.number as usize].clone());
        dealing::builders(&self.addresses, paces, &Vec::from_iter(targets))
    }
}

impl Crew for Servers<'_> {
    fn run(&self, order: &Order, chores: &[Chore], done: Done<'_>) -> shoal_partition::Result<()> {
        let state = &mut *self.state.lock();
        let mut paces = state.paces.all();
        let failed = paces.iter_mut().zip(&state.members).filter(|it| it.1.failure.is_some());
        failed.for_each(|it| *it.0 = f64::INFINITY);
        let dealt = self.deal(state, order, chores, &paces);
        let schedule = Schedule::new(chores, &dealt, &paces, &self.cores);
        state.serial += 1;
        let (start, failure) = (Instant::now(), None);
        let run = Run { servers: self, state, order, dealt, schedule, start, done, failure };
        self.cluster.runtime.block_on(run.finish()).map_err(|failure| {
            let other = |error: Error| shoal_partition::Error::Crew(Box::new(error));
            match failure {
                Failure::Unfit(why) | Failure::Lost(why) => shoal_partition::Error::Lost(why),
                Failure::Unavailable(why) => other(Error::Unavailable(why)),
                Failure::Refused(why) => other(Error::Refused(why)),
                Failure::Full(why) => other(Error::Full(why)),
            }
        })
    }

    fn room_bytes(&self) -> u64 {
        self.room_bytes
    }

    fn cores(&self) -> usize {
        self.cores.iter().sum()
    }
}

/// A stage that is running. It passes the workers' news to the schedule, and the schedule's commands to the workers.
struct Run<'a, 'b> {
    servers: &'b Servers<'a>,
    state: &'b mut State<'a>,
    order: &'b Order,
    dealt: Vec<usize>,
    schedule: Schedule<'b>,
    start: Instant,
    done: Done<'b>,
    /// That of the first task that has failed.
    failure: Option<Failure>,
}

impl Run<'_, '_> {
    async fn finish(mut self) -> Result<(), Failure> {
        (0..self.state.members.len()).for_each(|worker| self.begin(worker));
        while !self.schedule.is_over() {
            if self.state.members.iter().all(|it| it.failure.is_some()) {
                let why = self.state.members.iter().find_map(|it| it.failure.clone());
                return Err(Failure::Unfit(why.unwrap_or_default()));
            }
            let mut next = timeout(TICK, self.state.events.next()).await.ok();
            while let Some(Some((worker, event))) = next {
                self.hear(worker, event);
                next = self.state.events.next().now_or_never();
            }
            for (worker, command) in self.schedule.commands(self.now()) {
                let request = match command {
                    Command::Start(tasks) => Request::Start(tasks),
                    Command::CallOff(task) => Request::CallOff(task),
                    Command::Deliver(task) => Request::Deliver(task),
                };
                self.state.members[worker].inputs.iter().for_each(|it| it.send(&request));
            }
        }
        // A builder's time depends on the servers that it delivers to.
        if !self.order.builds() {
            self.state.paces.learn(&self.schedule.efforts(self.start.elapsed().as_secs_f64()));
        }
        self.failure.map_or(Ok(()), Err)
    }

    fn now(&self) -> f64 {
        self.start.elapsed().as_secs_f64()
    }

    /// Tells a worker of the stage.
    fn begin(&self, own: usize) {
        let Member { inputs: Some(inputs), failure: None, .. } = &self.state.members[own] else {
            return;
        };
        let (builds, crew) = (self.order.builds(), self.servers.addresses.clone());
        // The fewer partitions a worker builds at once, the more threads and memory each gets.
        let dealt = self.dealt.iter().filter(|&&it| it == own).count().max(1);
        let most = dealing::most_tasks(self.dealt.len(), crew.len());
        inputs.send(&Request::Begin(Box::new(Stage {
            serial: self.state.serial,
            order: self.order.clone(),
            most_tasks: if builds || most <= 2 { dealt } else { dealt.max(most) },
            is_resumed: self.schedule.has_done_any(own),
            job: self.servers.job,
            crew,
            own,
            targets: if builds { self.state.targets.clone() } else { Default::default() },
        })));
    }

    fn hear(&mut self, worker: usize, event: Event) {
        let (now, member) = (self.now(), &mut self.state.members[worker]);
        match event {
            Event::Joined(inputs) => {
                member.inputs = Some(inputs);
                self.begin(worker);
            }
            Event::Left(why) => {
                member.inputs = None;
                self.servers.cluster.progress.note(&format!("starting a worker again ({why})"));
                self.schedule.left(worker, false, now);
            }
            Event::Failed(why) => {
                member.inputs = None;
                self.do_without(worker, &why);
            }
            Event::News(serial, _) if serial != self.state.serial || member.failure.is_some() => {}
            Event::News(_, News::Ready(Ok(slots))) => self.schedule.ready(worker, slots),
            Event::News(_, News::Ready(Err(why)) | News::Ended(_, Err(Failure::Unfit(why)))) => {
                self.do_without(worker, &why);
            }
            Event::News(_, News::Built(task)) => self.schedule.built(worker, task),
            Event::News(_, News::Ended(task, outcome)) => {
                if !self.schedule.ended(worker, task, outcome.is_ok(), now) {
                    return;
                }
                match outcome {
                    Ok(outcome) => (self.done)(worker, task, outcome),
                    Err(failure) => {
                        let is_lost = matches!(failure, Failure::Lost(_));
                        self.schedule.give_up_from(if is_lost { 0 } else { task });
                        self.failure = Some(failure);
                    }
                }
            }
        }
    }

    /// Gives a worker's tasks to the others, in this stage and in all later ones.
    fn do_without(&mut self, worker: usize, why: &str) {
        let why = format!("the worker at {} failed: {why}", self.servers.addresses[worker]);
        self.servers.cluster.progress.note(&why);
        self.state.members[worker].failure = Some(why);
        self.schedule.left(worker, true, self.now());
    }
}
