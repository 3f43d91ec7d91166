//! Samples for gRPC callers, with the same client that Python uses.
//!
//! The server has a client for each graph and priority that has been asked for, and a few threads for each priority, since
//! a client's calls block. Calls that arrive together thus share their calls to the other servers.
//!
//! Only half of a priority's threads may wait for partitions that have no majority, so that calls about the others go on.
//!
//! Nobody knows the size of a sample before it is drawn. So a call first gets a small allowance of memory, which the
//! number of threads bounds. If that is too little, it is tried again with more, which the server's budget must promise,
//! and once the caller's room has space for such a reply.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_client::{Call, Client, Options};
use shoal_graph::Memory;
use shoal_protocol::{Error, Priority};
use shoal_types::GraphId;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{OnceCell, Semaphore, oneshot};
use tokio::time::{Instant, timeout};

use crate::budget::Budget;
use crate::catalog::Mirror;
use crate::keys::Keys;
use crate::ports::Disk;
use crate::ports::live::Threads;
use crate::rooms::Reservation;

/// The memory of a call's tries. A quarter of each is for the answer.
const ALLOWANCES: [usize; 4] = [2 << 20, 16 << 20, 64 << 20, 256 << 20];
/// Each priority has a thread for this much of the server's memory, within these bounds.
const MEMORY_PER_THREAD: u64 = 128 << 20;
const THREADS: (u64, u64) = (4, 64);

/// A call waits for a thread for at most this long.
const LONGEST_QUEUE: Duration = Duration::from_secs(2);

pub(crate) struct Samplers {
    mirror: Mirror,
    keys: Keys,
    budget: Arc<Budget>,
    clients: Mutex<BTreeMap<(GraphId, Priority), SharedClient>>,
    threads: Mutex<BTreeMap<Priority, &'static Workers>>,
}

/// How a call is to be served.
pub(crate) struct Terms {
    pub priority: Priority,
    pub deadline: Instant,
    /// The memory that it is known to need.
    pub bytes: usize,
    /// Where to reserve room for a large reply, if the result is sent to the caller.
    pub reply: Option<Arc<Reservation>>,
}

type SharedClient = Arc<OnceCell<Client>>;

/// The threads of one priority, which last as long as the process.
struct Workers {
    runtime: Runtime,
    /// Calls wait here, where one that is given up leaves nothing behind.
    free: Semaphore,
    vigil_places: Arc<Semaphore>,
}

impl Samplers {
    pub fn new(mirror: Mirror, keys: Keys, budget: Arc<Budget>) -> Self {
        Self { mirror, keys, budget, clients: Mutex::default(), threads: Mutex::default() }
    }

    /// Has a client of a graph make a `read`. It connects through this server, which is at `own`.
    pub async fn read<R: Send + 'static>(
        &self,
        (own, graph): (&str, GraphId),
        Terms { priority, deadline, bytes: least_bytes, reply }: Terms,
        read: impl Fn(&Client, &Call) -> Result<R, Error> + Send + Sync + 'static,
    ) -> Result<R, Error> {
        let shared = {
            let mut clients = self.clients.lock();
            clients.retain(|key, _| self.mirror.graph(key.0).is_some());
            clients.entry((graph, priority)).or_default().clone()
        };
        let connect = || async {
            let map = self.mirror.graph(graph).ok_or_else(Error::other_history)?.first_map();
            map.schema.ok_or_else(|| Error::unavailable("the graph's import has not ended"))?;
            // The mark finds the graph by its history, whatever its name is by now.
            let mark = Some(map.lineage.mark(map.newest));
            let vigil_places = Some(self.workers(priority)?.vigil_places.clone());
            let options = Options { mark, priority, vigil_places, ..self.options() };
            let own = own.to_owned();
            self.run(priority, deadline, move |call| Client::connect_with(&own, options, call))
                .await
        };
        let (client, read) = (shared.get_or_try_init(connect).await?, Arc::new(read));
        for bytes in ALLOWANCES.into_iter().filter(|&it| it >= least_bytes) {
            let (mut client, read, mut room) = (client.with_memory(bytes), read.clone(), None);
            if bytes > ALLOWANCES[0] {
                if let Some(reply) = &reply {
                    reply.grow_to(bytes / 4, deadline).await?;
                }
                let disk: Arc<dyn Disk> = Arc::new(Threads);
                let promised = self.budget.promise(&disk, bytes as u64, deadline).await;
                room = Some(promised.map_err(|why| {
                    Error::unavailable(format!("this server has no room for the answer: {why}"))
                })?);
                client = client.with_own_buffers(None);
            }
            let work = move |call: &Call| (read(&client, call), room).0;
            match self.run(priority, deadline, work).await {
                Err(error) if error == Error::too_large() => {}
                outcome => return outcome,
            }
        }
        Err(Error::InvalidArgument(
            "the answer would be too large for gRPC: ask for fewer nodes or smaller fanouts".into(),
        ))
    }

    /// The graph that has a name, as a client finds it while the catalog has no majority.
    pub async fn find(&self, own: &str, name: &str, deadline: Instant) -> Result<GraphId, Error> {
        let (own, options) = (own.to_owned(), Options { graph: name.into(), ..self.options() });
        let find = move |call: &Call| Client::find_graph(&own, &options, call);
        self.run(Priority::Normal, deadline, find).await
    }

    fn options(&self) -> Options {
        Options {
            token: self.keys.dialer().token().map(|it| it.reveal().to_owned()),
            tls_ca: self.keys.authority(),
            uses_environment: false,
            cache_bytes: Some(0),
            ..Options::default()
        }
    }

    /// Does blocking `work`, which is interrupted if the caller leaves.
    async fn run<R: Send + 'static>(
        &self,
        priority: Priority,
        deadline: Instant,
        work: impl FnOnce(&Call) -> Result<R, Error> + Send + 'static,
    ) -> Result<R, Error> {
        let workers = self.workers(priority)?;
        // Under overload every call waits for as long as it may. It must then still have the time to be answered.
        let patience = LONGEST_QUEUE.min(deadline.saturating_duration_since(Instant::now()) / 4);
        let thread = timeout(patience, workers.free.acquire()).await.map_err(|_| busy())?;
        let (answer, answered) = oneshot::channel();
        workers.runtime.spawn_blocking(move || {
            let timeout = Some(deadline.saturating_duration_since(Instant::now()));
            let call = Call { timeout, interrupted: Some(&|| answer.is_closed()) };
            let outcome = crate::budget::audit::run("a read through gRPC", || work(&call));
            drop(thread);
            answer.send(outcome).ok();
        });
        answered.await.map_err(|_| busy())?
    }

    fn workers(&self, priority: Priority) -> Result<&'static Workers, Error> {
        let mut all = self.threads.lock();
        let Entry::Vacant(none) = all.entry(priority) else { return Ok(all[&priority]) };
        let count = (Memory::now().total_bytes / MEMORY_PER_THREAD).clamp(THREADS.0, THREADS.1);
        let runtime = Builder::new_current_thread()
            .max_blocking_threads(count as usize)
            .thread_name("shoal-sample")
            .on_thread_start(move || crate::priority::serve(priority))
            .build()
            .map_err(|_| busy())?;
        let [free, vigil_places] = [count, count / 2].map(|it| Semaphore::new(it as usize));
        let workers = Workers { runtime, free, vigil_places: vigil_places.into() };
        Ok(none.insert(Box::leak(Box::new(workers))))
    }
}

fn busy() -> Error {
    Error::unavailable("this server has too many samples to draw: try another")
}
