//! Servers that can be started, frozen and killed.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::panic::{AssertUnwindSafe, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use shoal_catalog::{ClusterId, Command, Outcome, Receipt, State};
use shoal_protocol::ServerId;
use shoal_server::gateway::Gateway;
use shoal_server::ports::{CatalogLink, Ports};
use shoal_server::replicas::Replicas;
use shoal_types::{Dtype, Epoch, GraphId, Repeats, Schema};
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, sleep_until};

use crate::catalog::Consensus;
use crate::disk::Drive;
use crate::model::Model;
use crate::network::Network;

pub struct World {
    pub schema: Schema,
    pub consensus: Consensus,
    pub network: Mutex<Network>,
    pub model: Mutex<Model>,
    pub machines: Vec<Machine>,
    dice: Mutex<StdRng>,
    began: Instant,
    trace: Mutex<DefaultHasher>,
    panics: mpsc::UnboundedSender<Box<dyn std::any::Any + Send>>,
}

pub struct Machine {
    pub drive: Mutex<Drive>,
    process: Mutex<Option<Arc<Process>>>,
}

/// One run of a server. It is that run's catalog link, network and disk.
pub struct Process {
    pub world: Arc<World>,
    pub id: usize,
    pub mirror: Mutex<Arc<State>>,
    pub mirror_changed: Notify,
    is_dead: AtomicBool,
    frozen_until: Mutex<Instant>,
    started: Mutex<Option<Started>>,
    tasks: Mutex<Vec<AbortHandle>>,
}

#[derive(Clone)]
pub struct Started {
    pub replicas: Arc<Replicas>,
    pub gateway: Arc<Gateway>,
    pub start_epoch: Epoch,
}

pub fn schema(partitions: u32) -> Schema {
    let (dtype, repeats) = (Dtype::Float32, Repeats::Keep);
    Schema::plain(GraphId(7), partitions, 2, dtype).with_relation(|it| it.repeats = repeats)
}

/// Starts a cluster, runs a script on it, and returns a hash of all that happened and when.
pub fn simulate(
    seed: u64,
    servers: usize,
    schema: Schema,
    script: impl AsyncFnOnce(&Arc<World>),
) -> u64 {
    // Replicas sync their files for real, which costs nothing in memory.
    let root = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().start_paused(true).build().unwrap().block_on(async {
        let (panics, mut panicked) = mpsc::unbounded_channel();
        let machine = |id: usize| Machine {
            drive: Mutex::new(Drive::new(root.path().join(id.to_string()))),
            process: Mutex::default(),
        };
        let world = Arc::new(World {
            schema: schema.clone(),
            consensus: Consensus::default(),
            network: Mutex::default(),
            model: Mutex::new(Model::new(schema)),
            machines: (0..servers).map(machine).collect(),
            dice: Mutex::new(StdRng::seed_from_u64(seed)),
            began: Instant::now(),
            trace: Mutex::default(),
            panics,
        });
        world.spawn(world.clone().run_catalog());
        let life = async {
            world.found().await;
            script(&world).await;
        };
        tokio::select! {
            biased;
            Some(panic) = panicked.recv() => resume_unwind(panic),
            () = life => {}
        }
        world.ids().for_each(|id| world.kill(id));
        world.trace.lock().finish()
    })
}

impl World {
    /// Founds the cluster, and starts its servers.
    pub async fn found(self: &Arc<Self>) {
        let addresses = self.ids().map(|id| format!("server{id}")).collect();
        self.decide(Command::Found { cluster: ClusterId(1), addresses }).await.unwrap();
        self.ids().for_each(|id| self.start(id));
        self.until("all start", || self.ids().all(|id| self.started(id).is_some())).await;
    }

    pub fn ids(&self) -> Range<usize> {
        0..self.machines.len()
    }

    pub fn roll(&self, range: Range<usize>) -> usize {
        self.dice.lock().random_range(range)
    }

    pub fn chance(&self, percent: usize) -> bool {
        self.roll(0..100) < percent
    }

    pub fn millis(&self, range: Range<usize>) -> Duration {
        Duration::from_millis(self.roll(range) as u64)
    }

    pub fn note(&self, event: std::fmt::Arguments) {
        let line = format!("{:9.3} {event}", self.began.elapsed().as_secs_f64());
        line.hash(&mut *self.trace.lock());
        if std::env::var_os("SHOAL_TRACE").is_some() {
            println!("{line}");
        }
    }

    /// Runs a task that outlives any process. If it panics, so does the run.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) -> AbortHandle {
        let panics = self.panics.clone();
        let task = AssertUnwindSafe(task).catch_unwind();
        tokio::spawn(task.map(move |ended| ended.map_err(|panic| panics.send(panic))))
            .abort_handle()
    }

    /// Waits for something that must come about within half an hour.
    pub async fn until(&self, what: &str, test: impl Fn() -> bool) {
        let (began, mut pause) = (Instant::now(), Duration::from_millis(1));
        while !test() {
            assert!(began.elapsed() < Duration::from_secs(1800), "it never came about that {what}");
            sleep(pause).await;
            pause = (pause + pause / 4).min(Duration::from_secs(1));
        }
    }

    pub fn process(&self, id: usize) -> Option<Arc<Process>> {
        self.machines[id].process.lock().clone()
    }

    pub fn started(&self, id: usize) -> Option<Started> {
        self.process(id)?.started()
    }

    pub fn start(self: &Arc<Self>, id: usize) {
        if self.process(id).is_some() {
            return;
        }
        self.note(format_args!("start {id}"));
        let process = Arc::new(Process {
            world: self.clone(),
            id,
            mirror: Mutex::default(),
            mirror_changed: Notify::new(),
            is_dead: AtomicBool::new(false),
            frozen_until: Mutex::new(Instant::now()),
            started: Mutex::default(),
            tasks: Mutex::default(),
        });
        *self.machines[id].process.lock() = Some(process.clone());
        process.spawn(process.clone().follow_catalog());
        process.spawn(process.clone().serve());
    }

    /// Ends a server's process. What it wrote without syncing is still there.
    pub fn kill(&self, id: usize) {
        let Some(process) = self.machines[id].process.lock().take() else { return };
        self.note(format_args!("kill {id}"));
        process.is_dead.store(true, Ordering::Relaxed);
        process.started.lock().take();
        process.tasks.lock().drain(..).for_each(|task| task.abort());
    }

    pub fn freeze(&self, id: usize, time: Duration) {
        self.note(format_args!("freeze {id} for {time:?}"));
        if let Some(process) = self.process(id) {
            *process.frozen_until.lock() = Instant::now() + time;
        }
    }
}

impl Process {
    pub fn started(&self) -> Option<Started> {
        self.started.lock().clone()
    }

    /// Runs a task that dies with this process, and then gives nothing.
    pub fn spawn<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (done, result) = oneshot::channel();
        if !self.is_dead.load(Ordering::Relaxed) {
            let mut tasks = self.tasks.lock();
            tasks.retain(|task| !task.is_finished());
            tasks.push(self.world.spawn(task.map(|value| drop(done.send(value)))));
        }
        result
    }

    /// Every call that leaves the process passes here, so a frozen process waits and a dead one
    /// does nothing.
    pub async fn awake(&self) {
        loop {
            let until = *self.frozen_until.lock();
            if self.is_dead.load(Ordering::Relaxed) {
                std::future::pending::<()>().await;
            } else if until <= Instant::now() {
                return;
            }
            sleep_until(until).await;
        }
    }

    async fn serve(self: Arc<Self>) {
        let server = ServerId(self.id as u32);
        let run =
            |state: &State| state.layout.servers.get(&server).map(|server| server.incarnation);
        let (incarnation, start_epoch) = loop {
            if let Some(after) = run(&self.state()) {
                let deadline = Instant::now() + Duration::from_secs(2);
                let outcome = self
                    .propose(
                        Command::Start {
                            server,
                            after,
                            zone: None,
                            versions: shoal_protocol::version::Versions::own(),
                            level: shoal_protocol::version::Level::own(),
                            memory_bytes: shoal_graph::Memory::AMPLE.total_bytes,
                        },
                        deadline,
                    )
                    .await;
                if let Ok(Outcome::Started { incarnation, epoch }) = outcome {
                    break (incarnation, epoch);
                }
            }
            sleep(Duration::from_millis(50)).await;
        };
        while run(&self.state()) < Some(incarnation) {
            self.state_after(self.state().revision).await;
        }
        let me = Receipt { server, incarnation };
        let ports = Ports { me, catalog: self.clone(), peers: self.clone(), disk: self.clone() };
        let data = self.world.machines[self.id].drive.lock().mount();
        // A real server also waits for a failing disk.
        let (replicas, working) = loop {
            match Replicas::open(&data, start_epoch, ports.clone(), Arc::default()).await {
                Err(error)
                    if error.kind() == std::io::Error::from_raw_os_error(libc::EIO).kind() =>
                {
                    sleep(Duration::from_secs(1)).await
                }
                opened => break opened.unwrap(),
            }
        };
        let gateway = Arc::new(Gateway::new(replicas.clone()));
        *self.started.lock() = Some(Started { replicas, gateway, start_epoch });
        working.await;
    }
}
