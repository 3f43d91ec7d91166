//! The connection of a trainer, writer or watcher to the conductor, which tells it when each phase
//! begins.

use std::collections::BTreeMap;
use std::io::BufReader;
use std::net::TcpStream;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::{Condvar, Mutex};
use shoal_client::{Client, Options};
use shoal_workload::Graph;

use super::machine;
use crate::Moment;
use crate::conductor::PATIENCE;
use crate::link::{self, Hand, Instruction, Join, Part, Progress, Role};
use crate::plan::{IN_FLIGHT, Phase};
use crate::time::Clock;

const REDIAL: Duration = Duration::from_millis(200);

/// What the conductor has said so far.
#[derive(Default)]
struct Heard {
    phases: Vec<Phase>,
    /// The steps that all trainers have completed in the latest phase.
    met: u64,
    /// In a balanced phase, the seeds that the conductor has assigned to this trainer for steps that it
    /// has not begun.
    hands: BTreeMap<u64, Hand>,
    over: bool,
}

pub(super) struct Session {
    pub(super) part: Part,
    pub(super) clock: Clock,
    stream: Mutex<TcpStream>,
    heard: Arc<(Mutex<Heard>, Condvar)>,
}

impl Session {
    /// Joins the conductor, which need not be listening yet, and waits until all other processes have
    /// joined too.
    pub(super) fn join(conductor: &str, role: Role, home: Option<u32>) -> Result<Self> {
        let began = Instant::now();
        let stream = loop {
            match TcpStream::connect(conductor) {
                Err(_) if began.elapsed() < PATIENCE => thread::sleep(REDIAL),
                other => {
                    break other.with_context(|| format!("no conductor listens at {conductor}"))?;
                }
            }
        };
        stream.set_nodelay(true)?;
        link::send(
            &stream,
            &Join { version: link::VERSION, role, machine: machine::describe()?, home },
        )?;
        let mut reader = BufReader::new(stream.try_clone()?);
        let part: Part =
            link::receive(&mut reader)?.context("the conductor hung up: see its output")?;
        let clock = Clock::showing(part.now);

        let heard = Arc::<(Mutex<Heard>, Condvar)>::default();
        let shared = Arc::clone(&heard);
        thread::spawn(move || {
            let (heard, changed) = &*shared;
            while let Ok(Some(instruction)) = link::receive(&mut reader) {
                let mut heard = heard.lock();
                match instruction {
                    Instruction::Begin(phase) => {
                        heard.phases.push(phase);
                        heard.met = 0;
                        heard.hands.clear();
                    }
                    Instruction::Met(steps, hand) => {
                        heard.met = steps;
                        heard.hands.extend(hand.map(|hand| (steps - 1 + IN_FLIGHT, hand)));
                    }
                }
                changed.notify_all();
            }
            heard.lock().over = true;
            changed.notify_all();
        });
        Ok(Self { part, clock, stream: Mutex::new(stream), heard })
    }

    /// A client of the run's cluster.
    pub(super) fn connect(&self, cache_bytes: u64) -> Result<Client> {
        let plan = &self.part.plan;
        let (timeout, same_host) = (plan.timeout, plan.same_host);
        let options = Options {
            timeout,
            same_host,
            cache_bytes: Some(cache_bytes as usize * plan.cache_pool as usize),
            hedging: plan.hedging,
            share_cache: plan.cache_pool > 1,
            ..Options::default()
        };
        Ok(Client::connect(&plan.cluster, options)?)
    }

    /// Tells the conductor that this process is ready, and calls `play` for each phase that is
    /// announced. `play` returns the number of batches that it completed while the phase was measured.
    pub(super) fn follow(&self, mut play: impl FnMut(&Phase) -> u64) {
        self.tell(&Progress::Ready);
        for phase in (0..).map_while(|index| self.phase(index)) {
            self.tell(&Progress::Finished(play(&phase)));
        }
    }

    /// Waits for a phase to be announced. `None` if the run ends first.
    pub(super) fn phase(&self, index: usize) -> Option<Phase> {
        let mut heard = self.heard.0.lock();
        self.heard.1.wait_while(&mut heard, |heard| !heard.over && heard.phases.len() <= index);
        heard.phases.get(index).copied()
    }

    /// Where the graph's clock is at a moment of the run, if the writes keep to their schedule.
    pub(super) fn graph_clock(&self, graph: &Graph, moment: Moment) -> i64 {
        let plan = &self.part.plan;
        let (Some(timed), Some(first)) = (plan.timed, self.phase(0)) else { return 0 };
        let Some(writes) = plan.writes else {
            return timed.clock_after(graph, 0.0, moment - first.begins);
        };
        let rate = f64::from(writes.per_second) * f64::from(writes.mix.edges);
        let earlier = Duration::from_secs(writes.earlier) / writes.per_second;
        timed.clock_after(graph, rate, earlier + (moment - first.begins))
    }

    /// This trainer's seeds for a step of a balanced phase, if the conductor has sent them.
    pub(super) fn take_hand(&self, step: u64) -> Option<Hand> {
        self.heard.0.lock().hands.remove(&step)
    }

    pub(super) fn tell(&self, progress: &Progress) {
        // If the conductor is gone, the thread that listens to it ends the run.
        let _ = link::send(&self.stream.lock(), progress);
    }

    /// Sleeps until `moment`, and says whether the run is still on.
    pub(super) fn wait_until(&self, moment: Moment) -> bool {
        self.wait_for_steps(u64::MAX, moment)
    }

    /// Sleeps until all trainers have completed this many steps, or at most until the moment `until`.
    /// Returns whether the run is still on.
    pub(super) fn wait_for_steps(&self, steps: u64, until: Moment) -> bool {
        let mut heard = self.heard.0.lock();
        let waiting = |heard: &mut Heard| !heard.over && heard.met < steps;
        self.heard.1.wait_while_for(&mut heard, waiting, until - self.clock.now());
        !heard.over
    }
}
