//! Servers, each in a runtime of its own with a clock that moves only when told.
//!
//! A tick runs every server for a few simulated milliseconds and then moves the packets. So a kill
//! is dropping a runtime, at whatever point its tasks have reached, and a pause is leaving one out.

use std::cell::Cell;
use std::sync::{Arc, Once};
use std::time::Duration;
use std::{io, panic};

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use shoal_replication::{Config, Error, Group, Role, Status};
use tokio::runtime::{Builder, Runtime};

use crate::disk::SimDisk;
use crate::ledger::{Judge, Ledger};
use crate::network::{Cargo, Network, Packet, Socket};

const TICK_MS: u64 = 5;

thread_local! {
    /// Tokio swallows the panic of a task, such as a failed assertion inside Raft.
    static PANICKED: Cell<bool> = const { Cell::new(false) };
    /// The memory that is free on the server that is being run.
    static FREE_MEMORY: Cell<u64> = const { Cell::new(u64::MAX) };
}

struct Process {
    group: Group,
    ledger: Ledger,
    paused_at_ms: Option<u64>,
    acknowledged_before_start: usize,
    runtime: Runtime,
}

pub struct World {
    pub now_ms: u64,
    pub chance: SmallRng,
    pub network: Network,
    pub disks: Vec<SimDisk>,
    pub judge: Arc<Mutex<Judge>>,
    pub snapshot_every_entries: u64,
    pub snapshot_padding_bytes: usize,
    /// The memory that is free on each server.
    pub free_memory: Vec<u64>,
    /// What was done, for the report of a failure.
    pub story: Vec<String>,
    heeds_memory: bool,
    founders: usize,
    processes: Vec<Option<Process>>,
}

impl World {
    /// Servers that have not been started, of which the first `founders` will found the group.
    pub fn new(seed: u64, founders: usize, servers: usize) -> Self {
        static HOOK: Once = Once::new();
        HOOK.call_once(|| {
            let report = panic::take_hook();
            panic::set_hook(Box::new(move |panic| {
                PANICKED.set(true);
                report(panic);
            }));
        });
        PANICKED.set(false);
        let mut chance = SmallRng::seed_from_u64(seed);
        let mut network = Network::default();
        network.heal();
        Self {
            now_ms: 0,
            disks: (0..servers).map(|_| SimDisk::new(chance.random())).collect(),
            chance,
            network,
            judge: Arc::default(),
            snapshot_every_entries: 64,
            snapshot_padding_bytes: 0,
            free_memory: vec![u64::MAX; servers],
            story: vec![format!("seed {seed}: {founders} founders, {servers} servers")],
            heeds_memory: false,
            founders,
            processes: (0..servers).map(|_| None).collect(),
        }
    }

    /// A group that has been at work for a moment.
    pub fn serving(seed: u64, founders: usize, servers: usize) -> Self {
        let mut world = Self::new(seed, founders, servers);
        world.start_all();
        world.expect_health();
        world
    }

    /// Has the servers that start from now on fall behind if they lack memory, and makes their snapshots
    /// large enough for that.
    pub fn heed_memory(&mut self) {
        (self.heeds_memory, self.snapshot_every_entries) = (true, 64);
        self.snapshot_padding_bytes = 4200 << 10;
    }

    pub fn servers(&self) -> std::ops::Range<usize> {
        0..self.disks.len()
    }

    pub fn tell(&mut self, event: impl std::fmt::Display) {
        self.story.push(format!("{:>7} ms  {event}", self.now_ms));
    }

    /// Starts a server that is down, with a writer and a reader beside it.
    pub fn start(&mut self, server: usize) {
        if self.processes[server].is_some() {
            return;
        }
        self.tell(format_args!("start {server}"));
        let seed = self.chance.random();
        let mut builder = Builder::new_current_thread();
        #[cfg(tokio_unstable)]
        builder.rng_seed(tokio::runtime::RngSeed::from_bytes(&u64::to_le_bytes(seed)));
        let runtime = builder.enable_time().start_paused(true).build().unwrap();
        let founders = (0..self.founders).map(|founder| founder.to_string()).collect();
        let snapshot_every_entries = self.snapshot_every_entries;
        let mut config =
            Config { snapshot_every_entries, seed, ..Config::new(server.to_string(), founders) };
        if self.heeds_memory {
            config.free_memory = Some(|| FREE_MEMORY.get());
        }
        let socket = Socket { server, outbox: self.network.outbox.clone() };
        let (judge, padding_bytes) = (self.judge.clone(), self.snapshot_padding_bytes);
        let ledger = Ledger { commands: Arc::default(), judge, padding_bytes };
        let disk = self.disks[server].clone();
        let group = runtime.block_on(async { Group::start(config, disk, socket, ledger.clone()) });
        runtime.spawn(ledger.clone().write(group.clone()));
        runtime.spawn(ledger.clone().read(group.clone()));
        let acknowledged_before_start = self.acknowledged();
        self.processes[server] =
            Some(Process { group, ledger, paused_at_ms: None, acknowledged_before_start, runtime });
    }

    pub fn start_all(&mut self) {
        self.servers().for_each(|server| self.start(server));
    }

    pub fn kill(&mut self, server: usize) {
        self.tell(format_args!("kill {server}"));
        self.processes[server] = None;
    }

    pub fn lose_power(&mut self, server: usize) {
        self.kill(server);
        self.disks[server].platter().lose_power();
    }

    pub fn pause(&mut self, server: usize) {
        if let Some(process) = &mut self.processes[server] {
            process.paused_at_ms.get_or_insert(self.now_ms);
        }
    }

    pub fn resume(&mut self, server: usize) {
        if let Some(process) = &mut self.processes[server]
            && let Some(since_ms) = process.paused_at_ms.take()
        {
            let missed = Duration::from_millis(self.now_ms - since_ms);
            process.runtime.block_on(tokio::time::advance(missed));
        }
    }

    /// Cuts every link between these servers and the rest, both ways.
    pub fn isolate(&mut self, side: &[usize]) {
        for other in self.servers().filter(|server| !side.contains(server)) {
            self.network.cuts.extend(side.iter().flat_map(|&one| [(one, other), (other, one)]));
        }
    }

    pub fn status(&self, server: usize) -> Option<Status> {
        Some(self.processes[server].as_ref()?.group.status())
    }

    pub fn standing(&self, server: usize) -> Role {
        self.status(server).unwrap().role
    }

    /// The server that says it leads in the highest term.
    pub fn leader(&self) -> Option<usize> {
        let statuses = self.servers().filter_map(|server| Some((server, self.status(server)?)));
        let leaders = statuses.filter(|(_, status)| status.role == Role::Leader);
        leaders.max_by_key(|(_, status)| status.term).map(|(server, _)| server)
    }

    /// Whether a member has found that all run on copies, so that a new history begins.
    pub fn was_put_back(&self) -> bool {
        self.processes.iter().flatten().any(|process| process.group.was_put_back())
    }

    /// Whether a member that is short of memory says that the others cannot do without it.
    pub fn has_shortfall(&self) -> bool {
        self.processes.iter().zip(&self.free_memory).any(|(process, &free)| {
            FREE_MEMORY.set(free);
            let Some(process) = process else { return false };
            let _clock = process.runtime.enter();
            process.group.shortfall().is_some()
        })
    }

    pub fn acknowledged(&self) -> usize {
        self.judge.lock().acknowledged
    }

    /// Has a server begin a call to its group, and returns where the outcome will be.
    pub fn ask(
        &mut self,
        server: usize,
        call: impl FnOnce(Group) -> futures::future::BoxFuture<'static, Result<(), Error>>,
    ) -> Arc<Mutex<Option<Result<(), Error>>>> {
        let process = self.processes[server].as_ref().unwrap();
        let outcome = Arc::new(Mutex::new(None));
        let (call, slot) = (call(process.group.clone()), outcome.clone());
        process.runtime.spawn(async move { *slot.lock() = Some(call.await) });
        outcome
    }

    /// Has a server, if it is up, begin to pass the lead on. Says where to look for the end of that.
    pub fn hand_over(&mut self, server: usize) -> Arc<Mutex<Option<Result<(), Error>>>> {
        if self.processes[server].is_none() {
            return Arc::default();
        }
        self.ask(server, |group| {
            Box::pin(async move {
                group.hand_over(&[]).await;
                Ok(())
            })
        })
    }

    pub fn run(&mut self, duration_ms: u64) {
        (0..duration_ms / TICK_MS).for_each(|_| self.tick());
    }

    /// Runs until something holds, and returns how long that took.
    pub fn expect(&mut self, what: &str, limit_ms: u64, holds: impl Fn(&Self) -> bool) -> u64 {
        let began_ms = self.now_ms;
        while !holds(self) {
            if self.now_ms - began_ms >= limit_ms {
                self.fail(&format!("after {limit_ms} ms, still not so: {what}"));
            }
            self.tick();
        }
        self.now_ms - began_ms
    }

    /// Runs until commands proposed from now on are acknowledged.
    pub fn expect_progress(&mut self, limit_ms: u64) -> u64 {
        let settled = self.judge.lock().history.len() + 1;
        self.expect("commands are acknowledged", limit_ms, |world| world.acknowledged() > settled)
    }

    /// Whether a leader sees every seat keeping up, and every seated server serves.
    pub fn is_healthy(&self) -> bool {
        let Some(leader) = self.leader().and_then(|leader| self.status(leader)) else {
            return false;
        };
        leader.seats.iter().all(|seat| {
            let own = self.status(seat.address.parse().unwrap());
            seat.keeping_up == Some(true) && own.is_some_and(|own| own.role.is_serving())
        })
    }

    pub fn expect_health(&mut self) {
        self.expect_progress(20_000);
        self.expect("every seat keeps up", 20_000, Self::is_healthy);
        self.expect_progress(5_000);
    }

    fn tick(&mut self) {
        self.now_ms += TICK_MS;
        for (process, &free) in self.processes.iter_mut().zip(&self.free_memory) {
            let Some(process) = process.as_mut().filter(|it| it.paused_at_ms.is_none()) else {
                continue;
            };
            FREE_MEMORY.set(free);
            let tick = async { tokio::time::sleep(Duration::from_millis(TICK_MS)).await };
            process.runtime.block_on(tick);
            let held = process.ledger.commands.lock().len();
            if held < process.acknowledged_before_start {
                let waits = !process.group.status().role.is_serving();
                self.judge.lock().require(waits, || "a server serves before catching up".into());
            }
        }
        for packet in self.network.exchange(self.now_ms, &mut self.chance) {
            self.deliver(packet);
        }
        let violation = self.judge.lock().violation.clone();
        if let Some(violation) = violation.or(PANICKED.get().then(|| "a task panicked".into())) {
            self.fail(&violation);
        }
    }

    fn deliver(&mut self, Packet { from, to, cargo }: Packet) {
        let outbox = self.network.outbox.clone();
        let respond = move |response, caller| {
            let cargo = Cargo::Response(response, caller);
            outbox.lock().push(Packet { from: to, to: from, cargo });
        };
        match (cargo, &self.processes[to]) {
            (Cargo::Response(response, caller), _) => drop(caller.send(response)),
            (Cargo::Request(_, caller), None) => {
                respond(Err(io::ErrorKind::ConnectionRefused.into()), caller);
            }
            (Cargo::Request(request, caller), Some(process)) => {
                let group = process.group.clone();
                process
                    .runtime
                    .spawn(async move { respond(Ok(group.handle(request).await), caller) });
            }
        }
    }

    fn fail(&self, why: &str) -> ! {
        let statuses = self.servers().map(|server| format!("{server}: {:?}", self.status(server)));
        let statuses = statuses.collect::<Vec<_>>().join("\n");
        panic!("{}\n{:>7} ms  {why}\n{statuses}", self.story.join("\n"), self.now_ms);
    }
}
