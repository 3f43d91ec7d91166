//! Decides who runs which task while a stage runs. It is a plain state machine, which is told the time.
//!
//! Each worker has a queue of the tasks that it was [dealt](super::dealing), and is given a few at a time. A worker that has
//! none left takes a task from the queue that would end last. If none waits, it *repeats* a task that is overdue elsewhere.
//! The first attempt to end counts, and the other is called off. The stage does not wait for that.

use std::collections::VecDeque;

use shoal_partition::Chore;

use super::dealing::{MOVING, most_tasks};
use super::paces::Load;

/// No task is taken or repeated to save fewer seconds than this.
const MIN_SAVING: f64 = 0.1;
/// A task that is overdue is expected to need this fraction of its time so far again.
const OVERDUE: f64 = 0.75;

/// What a worker is to be told, about tasks with these numbers.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Command {
    Start(Vec<u32>),
    CallOff(u32),
    Deliver(u32),
}

/// One stage. Its times are in seconds since it began, and a task is known by its position among the `chores`.
pub(super) struct Schedule<'a> {
    /// In ascending order of their numbers.
    chores: &'a [Chore],
    tasks: Vec<Progress>,
    hands: Vec<Hand>,
    /// The tasks before this one are still wanted, and so many of them are not done.
    wanted: usize,
    left: usize,
    /// The seconds that the finished tasks have taken for each unit of cost, in ascending order.
    rates: Vec<f64>,
    commands: Vec<(usize, Command)>,
}

#[derive(Clone, Copy, Default)]
struct Progress {
    is_done: bool,
    was_repeated: bool,
    /// How many attempts run that have not been called off.
    attempts: usize,
}

/// A worker, and its tasks.
#[derive(Default)]
struct Hand {
    cores: usize,
    /// It is infinite once the worker has failed for good.
    pace: f64,
    /// How many tasks it can run at once. That is zero until it is ready for this stage, and while it is being replaced.
    slots: usize,
    absent_since: f64,
    queue: VecDeque<usize>,
    running: Vec<Attempt>,
    /// How many tasks it has done, and what they cost.
    done: (usize, Load),
    /// The time for which it has had attempts running, and when that was last added to.
    busy: (f64, f64),
}

#[derive(Clone, Copy)]
struct Attempt {
    task: usize,
    since: f64,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Running,
    Delivering,
    /// It holds its slot until it has ended.
    CalledOff,
}

impl Hand {
    fn note_time(&mut self, now: f64) {
        self.busy =
            (self.busy.0 + if self.running.is_empty() { 0.0 } else { now - self.busy.1 }, now);
    }

    fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.running.len() < self.slots.min(self.cores)
    }
}

impl<'a> Schedule<'a> {
    /// `dealt` has the worker of each chore, and the last two the pace and the cores of each worker.
    pub fn new(chores: &'a [Chore], dealt: &[usize], paces: &[f64], cores: &[usize]) -> Self {
        let hand = |(&pace, &cores)| Hand { cores, pace, ..Hand::default() };
        let mut hands = Vec::from_iter(paces.iter().zip(cores).map(hand));
        let mut order = Vec::from_iter(0..chores.len());
        // A long task must not be the last to start.
        order.sort_by_key(|&task| std::cmp::Reverse(chores[task].cost.round().max(1.0) as u64));
        order.into_iter().for_each(|task| hands[dealt[task]].queue.push_back(task));
        let (tasks, left) = (vec![Progress::default(); chores.len()], chores.len());
        Self { chores, tasks, hands, wanted: left, left, rates: Vec::new(), commands: Vec::new() }
    }

    /// Whether every wanted task is done, and no partition is on its way.
    pub fn is_over(&self) -> bool {
        let mut attempts = self.hands.iter().flat_map(|it| &it.running);
        self.left == 0 && attempts.all(|it| it.state != State::Delivering)
    }

    pub fn has_done_any(&self, worker: usize) -> bool {
        self.hands[worker].done.0 > 0
    }

    pub fn ready(&mut self, worker: usize, slots: usize) {
        self.hands[worker].slots = slots;
    }

    /// A worker has ended, and its attempts with it. Unless that `is_for_good`, another may be ready there later.
    pub fn left(&mut self, worker: usize, is_for_good: bool, now: f64) {
        while let Some(&Attempt { task, .. }) = self.hands[worker].running.last() {
            if self.ended(worker, self.chores[task].number, false, now) {
                self.hands[worker].queue.push_front(task);
            }
        }
        let hand = &mut self.hands[worker];
        (hand.slots, hand.absent_since) = (0, now);
        hand.pace = if is_for_good { f64::INFINITY } else { hand.pace };
    }

    /// An attempt has built its partition. Only the first may deliver it.
    pub fn built(&mut self, worker: usize, number: u32) {
        let task = self.position(number);
        let mut own = self.hands[worker].running.iter_mut();
        if let Some(attempt) = own.find(|it| it.task == task && it.state == State::Running) {
            attempt.state = State::Delivering;
            self.commands.push((worker, Command::Deliver(number)));
            self.call_off(|it| it == task);
        }
    }

    /// An attempt has ended. Returns whether its outcome is the task's. A failure is not while another attempt runs.
    pub fn ended(&mut self, worker: usize, number: u32, has_succeeded: bool, now: f64) -> bool {
        let (task, hand) = (self.position(number), &mut self.hands[worker]);
        let Some(at) = hand.running.iter().position(|it| it.task == task) else { return false };
        hand.note_time(now);
        let Attempt { since, state, .. } = hand.running.remove(at);
        if state == State::CalledOff {
            return false;
        }
        self.tasks[task].attempts -= 1;
        if !has_succeeded {
            return self.tasks[task].attempts == 0 && task < self.wanted;
        }
        let (cost, rate) = (self.chores[task].cost, (now - since) / self.chores[task].cost);
        hand.done = (hand.done.0 + 1, hand.done.1.with(cost));
        self.rates.insert(self.rates.partition_point(|&it| it < rate), rate);
        self.tasks[task].is_done = true;
        self.left -= usize::from(task < self.wanted);
        self.call_off(|it| it == task);
        true
    }

    /// Gives up the tasks from this number on. Earlier ones may yet find an earlier error in the input.
    pub fn give_up_from(&mut self, number: u32) {
        let wanted = self.wanted.min(self.position(number));
        self.left = self.tasks[..wanted].iter().filter(|it| !it.is_done).count();
        self.wanted = wanted;
        self.hands.iter_mut().for_each(|hand| hand.queue.retain(|&it| it < wanted));
        self.call_off(|it| it >= wanted);
    }

    /// What to tell the workers now. This should be called after every event, and often without one.
    pub fn commands(&mut self, now: f64) -> Vec<(usize, Command)> {
        for worker in 0..self.hands.len() {
            let hand = &mut self.hands[worker];
            let free = hand.slots.saturating_sub(hand.running.len()).min(hand.queue.len());
            let tasks = Vec::from_iter(hand.queue.drain(..free));
            self.start(worker, &tasks, now);
        }
        while let Some((helper, task)) = self.find_help(now) {
            self.hands.iter_mut().for_each(|hand| hand.queue.retain(|&it| it != task));
            self.tasks[task].was_repeated = self.tasks[task].attempts > 0;
            self.start(helper, &[task], now);
        }
        std::mem::take(&mut self.commands)
    }

    /// For each worker, what [`Paces::learn`](super::paces::Paces::learn) takes.
    pub fn efforts(mut self, now: f64) -> Vec<(f64, f64)> {
        self.hands.iter_mut().for_each(|it| it.note_time(now));
        // A worker that lost every race would have ended no sooner than now.
        let work = |it: &Hand| match it.done {
            (0, _) if it.busy.0 > 0.0 => 1.0 / MOVING,
            (_, load) => load.time(it.cores),
        };
        self.hands.iter().map(|it| (it.busy.0, work(it))).collect()
    }

    fn position(&self, number: u32) -> usize {
        self.chores.partition_point(|it| it.number < number)
    }

    fn start(&mut self, worker: usize, tasks: &[usize], now: f64) {
        if tasks.is_empty() {
            return;
        }
        let hand = &mut self.hands[worker];
        hand.note_time(now);
        for &task in tasks {
            hand.running.push(Attempt { task, since: now, state: State::Running });
            self.tasks[task].attempts += 1;
        }
        let numbers = tasks.iter().map(|&it| self.chores[it].number).collect();
        self.commands.push((worker, Command::Start(numbers)));
    }

    fn call_off(&mut self, is_meant: impl Fn(usize) -> bool) {
        for (worker, hand) in self.hands.iter_mut().enumerate() {
            let running = hand.running.iter_mut().filter(|it| it.state == State::Running);
            for attempt in running.filter(|it| is_meant(it.task)) {
                attempt.state = State::CalledOff;
                self.tasks[attempt.task].attempts -= 1;
                self.commands.push((worker, Command::CallOff(self.chores[attempt.task].number)));
            }
        }
    }

    /// The task that would end last, of those that an idle worker would end sooner, and that worker.
    fn find_help(&self, now: f64) -> Option<(usize, usize)> {
        let most = most_tasks(self.chores.len(), self.hands.len());
        let mut idle = Vec::from_iter(self.hands.iter().enumerate().filter(|it| it.1.is_idle()));
        let burden = |it: &Hand| it.pace * (1.0 + it.running.len() as f64 / it.cores as f64);
        idle.sort_by(|a, b| burden(a.1).total_cmp(&burden(b.1)));
        let least_pace = idle.iter().map(|it| it.1.pace).reduce(f64::min)?;
        let would_help = |pace: f64, (seconds, task): (f64, usize)| {
            seconds > MIN_SAVING + MOVING * pace * self.usual_seconds(task).unwrap_or(0.0)
        };
        let late = self.hands.iter().flat_map(|it| self.forecast(it, now));
        let mut late = Vec::from_iter(late.filter(|&it| would_help(least_pace, it)));
        late.sort_by(|a, b| b.0.total_cmp(&a.0));
        late.into_iter().find_map(|(seconds, task)| {
            let helper = idle.iter().find(|(_, hand)| {
                (hand.done.0 + hand.running.len() < most || seconds.is_infinite())
                    && hand.running.iter().all(|it| it.task != task)
                    && would_help(hand.pace, (seconds, task))
            });
            helper.map(|it| (it.0, task))
        })
    }

    /// What a task takes on the usual worker, once any has been done.
    fn usual_seconds(&self, task: usize) -> Option<f64> {
        self.rates.get(self.rates.len() / 2).map(|rate| rate * self.chores[task].cost)
    }

    /// The tasks of a worker that another could take or repeat, each with the seconds until it would end there.
    fn forecast(&self, hand: &Hand, now: f64) -> impl Iterator<Item = (f64, usize)> {
        let due = |task| self.usual_seconds(task).unwrap_or(0.0) * hand.pace;
        let rest = move |it: &Attempt| match (self.usual_seconds(it.task), now - it.since) {
            (Some(usual), spent) if spent > usual => (due(it.task) - spent).max(OVERDUE * spent),
            (_, spent) => (due(it.task) - spent).max(0.0),
        };
        let waiting = hand.queue.back().map(|&last| {
            let until_slot = match hand.slots {
                0 => now - hand.absent_since,
                _ => hand.running.iter().map(rest).reduce(f64::min).unwrap_or(0.0),
            };
            let turns = hand.queue.len().div_ceil(hand.slots.max(hand.cores));
            let seconds = until_slot + turns as f64 * due(last);
            (if hand.pace.is_finite() { seconds } else { f64::INFINITY }, last)
        });
        let may_repeat = |it: &&Attempt| {
            it.state == State::Running && !self.tasks[it.task].was_repeated && hand.queue.is_empty()
        };
        waiting
            .into_iter()
            .chain(hand.running.iter().filter(may_repeat).map(move |it| (rest(it), it.task)))
    }
}

#[cfg(test)]
mod tests;
