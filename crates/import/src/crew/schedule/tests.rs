//! Simulated workers, whose cores are shared evenly among their attempts.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::crew::dealing;
use crate::crew::paces::Paces;

const TICK: f64 = 0.02;
const CORES: usize = 4;

struct Crew {
    /// The work that each core of each worker does in a second. The usual task is one.
    speeds: Vec<f64>,
    paces: Paces,
    /// The worker that last did each task.
    homes: Vec<Option<usize>>,
    /// The chance in each tick that a worker is killed.
    risk: f64,
    builds: bool,
    /// The tasks that find an error in the input, and the least of them that has been reported.
    bad: (Vec<u32>, Option<u32>),
    dice: StdRng,
    moves: usize,
}

impl Crew {
    fn new(speeds: Vec<f64>, tasks: usize, seed: u64) -> Self {
        let (paces, homes) = (Paces::new(speeds.len()), vec![None; tasks]);
        let (dice, bad) = (StdRng::seed_from_u64(seed), Default::default());
        Self { speeds, paces, homes, risk: 0.0, builds: false, bad, dice, moves: 0 }
    }

    /// Returns the seconds that a stage takes.
    fn stage(&mut self) -> f64 {
        let (paces, cores) = (self.paces.all(), vec![CORES; self.speeds.len()]);
        let chore = |(number, &home)| Chore { number, cost: 1.0, home };
        let chores = Vec::from_iter((0..).zip(&self.homes).map(chore));
        let mut schedule =
            Schedule::new(&chores, &dealing::workers(&chores, &paces, &cores), &paces, &cores);
        // Each attempt's task, the work that is left of it, and whether it has had leave to deliver.
        let mut attempts = vec![Vec::<(u32, f64, bool)>::new(); cores.len()];
        let (mut now, mut done) = (0.0, vec![0; chores.len()]);
        while !schedule.is_over() {
            now += TICK;
            assert!(now < 1000.0, "the stage does not end");
            for (worker, own) in attempts.iter_mut().enumerate() {
                if self.dice.random_bool(self.risk) {
                    own.clear();
                    schedule.left(worker, false, now);
                    continue;
                }
                schedule.ready(worker, 2 * CORES);
                let share = self.speeds[worker] * (CORES as f64 / own.len() as f64).min(1.0);
                own.iter_mut().for_each(|it| it.1 -= share * TICK);
                for (task, ..) in own.extract_if(.., |it| it.1 <= 0.0 && (it.2 || !self.builds)) {
                    let is_bad = self.bad.0.contains(&task);
                    match schedule.ended(worker, task, !is_bad, now) {
                        true if is_bad => {
                            self.bad.1 = Some(task);
                            schedule.give_up_from(task);
                        }
                        true => {
                            done[task as usize] += 1;
                            let former = self.homes[task as usize].replace(worker);
                            self.moves += usize::from(former.is_some_and(|it| it != worker));
                        }
                        false => {}
                    }
                }
                own.iter().filter(|it| it.1 <= 0.0).for_each(|it| schedule.built(worker, it.0));
            }
            for (worker, command) in schedule.commands(now) {
                self.obey(&mut schedule, &mut attempts, worker, command, now);
            }
        }
        assert!(done[..self.bad.1.map_or(done.len(), |it| it as usize)].iter().all(|&it| it == 1));
        self.paces.learn(&schedule.efforts(now));
        now
    }

    fn obey(
        &mut self,
        schedule: &mut Schedule<'_>,
        attempts: &mut [Vec<(u32, f64, bool)>],
        worker: usize,
        command: Command,
        now: f64,
    ) {
        match command {
            Command::Start(tasks) => {
                for task in tasks {
                    assert!(attempts[worker].iter().all(|it| it.0 != task));
                    // A task that must fetch its files takes longer.
                    let is_away = self.homes[task as usize].is_some_and(|it| it != worker);
                    let work = self.dice.random_range(0.9..1.1) * if is_away { 1.3 } else { 1.0 };
                    attempts[worker].push((task, work, false));
                }
                assert!(attempts[worker].len() <= 2 * CORES);
            }
            Command::CallOff(task) => {
                attempts[worker].retain(|it| it.0 != task);
                assert!(!schedule.ended(worker, task, false, now));
            }
            Command::Deliver(task) => {
                assert!(!attempts.iter().flatten().any(|it| it.0 == task && it.2));
                let own = attempts[worker].iter_mut().filter(|it| it.0 == task);
                own.for_each(|it| *it = (task, 0.3, true));
            }
        }
    }
}

#[test]
fn slow_workers_cost_little_more_than_their_share() {
    for (slow, tasks) in [(1, 64), (2, 64), (2, 256)] {
        let mut crew = Crew::new([vec![0.25; slow], vec![1.0; 16 - slow]].concat(), tasks, 1);
        let (seconds, even) = ((0..20).map(|_| crew.stage()).sum::<f64>(), tasks as f64 / 64.0);
        assert!(seconds < 20.0 * even * 1.55, "{slow} slow, {tasks} tasks: {seconds} s");
    }
}

#[test]
fn nothing_moves_among_workers_that_are_alike() {
    let mut crew = Crew::new(vec![1.0; 255], 1024, 2);
    (0..5).for_each(|_| assert!(crew.stage() < 1.5));
    assert_eq!(crew.moves, 0);
}

#[test]
fn a_stage_does_not_wait_for_a_worker_that_stands_still() {
    assert!(Crew::new(vec![1.0, 0.0, 1.0, 1.0], 16, 3).stage() < 3.5);
}

#[test]
fn each_task_counts_once_and_the_first_error_is_found_whatever_is_killed() {
    for seed in 0..300 {
        let mut dice = StdRng::seed_from_u64(seed);
        let speeds = (0..dice.random_range(1..7)).map(|_| dice.random_range(0.4..2.0f64).powi(2));
        let mut crew = Crew::new(speeds.collect(), 1 + seed as usize % 40, seed);
        (crew.risk, crew.builds) = (0.002, seed % 2 == 0);
        crew.stage();
        crew.bad.0 = Vec::from_iter((0..crew.homes.len() as u32).filter(|_| dice.random_bool(0.2)));
        crew.stage();
        assert_eq!(crew.bad.1, crew.bad.0.first().copied(), "seed {seed}");
    }
}
