//! What the clones of a client share: the *map* of which servers hold each partition, and each
//! process's connections, memory and knowledge of the servers.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use shoal_protocol::history::{Claim, Mark};
use shoal_protocol::limits::COMPANION_PREFIX;
use shoal_protocol::reads::{PerNode, Read, Report, Request, Work};
use shoal_protocol::urgency::Urgency;
use shoal_protocol::version::{Level, Versions};
use shoal_protocol::{ClusterMap, Dialer, Error, majority};
use shoal_scheduler::{Health, Location};
use shoal_types::{Epoch, Schema};

use crate::admission::Admission;
use crate::buffer::Pool;
use crate::caching::Caches;
use crate::channels::Channels;
use crate::cores::Cores;
use crate::history::Seen;
use crate::net::{self, Connections, Found, Givers, Proof};
use crate::options::{Deadline, Options};
use crate::process::{PerProcess, lock};
use crate::read::{Depot, KnownSeeds, Shuttles};
use crate::write_router::WriteRouter;

/// A call spends at most this long on asking for a newer map, and at most a quarter of its time.
const MAP_PATIENCE: Duration = Duration::from_secs(2);
/// Acknowledgements make a process ask for a newer map at most this often.
const MAP_INTERVAL: Duration = Duration::from_secs(1);
/// A process searches all servers for a restore at most this often, and only if none has served it for as long.
const SEARCH_INTERVAL: Duration = Duration::from_secs(1);

/// With this many partitions on this many servers, a batch's calls cost more than its nodes.
const WIDE: usize = 96;

/// One graph on one cluster.
pub struct Cluster {
    pub options: Options,
    /// The schema when the client connected, and the newest that it has heard of. Only their tables and rules can differ.
    pub schema: Schema,
    pub newest_schema: ArcSwap<Schema>,
    pub dialer: Dialer,
    /// The addresses that the user gave. They may name servers that were added after the map was made.
    addresses: String,
    pub map: ArcSwap<ClusterMap>,
    pub seen: Seen,
    pub process: PerProcess<Process>,
    /// Whether it is still only a [guess](Proof::Guess) that the graph has the name in the options.
    is_guess: AtomicBool,
}

/// The part of a client that cannot be carried across a `fork`.
pub struct Process {
    pub connections: Connections,
    pub health: Mutex<Health>,
    pub admission: Admission,
    pub givers: Givers,
    pub cores: Cores,
    pub depot: Depot,
    pub shuttles: Shuttles,
    pub known_seeds: Mutex<KnownSeeds>,
    pub buffers: Arc<Pool>,
    pub caches: Caches,
    pub channels: Channels,
    pub router: Mutex<WriteRouter>,
    /// What the retries and hedges of writes spend from.
    pub budget: shoal_protocol::hedging::Budget,
    /// When an acknowledgement last made this process ask for a newer map.
    asked_for_map: Mutex<Option<Instant>>,
    /// When the last search for a restore ended, and whether it found one. It is locked during a search.
    searched: Mutex<Option<(Instant, bool)>>,
    /// When the last read began that would have brought word of any erasure.
    pub heard: Mutex<Option<Instant>>,
}

impl Default for Process {
    fn default() -> Self {
        let (connections, mut health) = (Connections::default(), Health::default());
        health.credit = connections.credit.clone();
        Self {
            connections,
            health: health.into(),
            admission: Default::default(),
            givers: Default::default(),
            cores: Default::default(),
            depot: Default::default(),
            shuttles: Default::default(),
            known_seeds: Default::default(),
            buffers: Default::default(),
            caches: Default::default(),
            channels: Default::default(),
            router: Default::default(),
            budget: Default::default(),
            asked_for_map: Default::default(),
            searched: Default::default(),
            heard: Default::default(),
        }
    }
}

impl Cluster {
    /// Finds the graph through any one of the addresses, and then connects to every server.
    pub fn connect(addresses: &str, options: Options, deadline: Deadline) -> Result<Self, Error> {
        let dialer = options.dialer()?;
        let per_process = PerProcess::<Process>::default();
        let process = per_process.get();
        let Found { schema, map, proof } = net::discover(
            addresses,
            &options,
            &process.connections,
            &dialer,
            Proof::Guess,
            deadline,
        )?;
        // A map does not say the format, but it shows those in which a read would go wrong.
        if map.dated_from == Some(ClusterMap::UNDATED) {
            return Err(Error::InvalidArgument(Versions::own().refuse_cluster()));
        }
        let (seen, map) = (Seen::new(&map, &options)?, ArcSwap::from_pointee(map));
        let is_guess = AtomicBool::new(proof == Proof::Guess);
        let cluster = Self {
            options,
            newest_schema: ArcSwap::from_pointee(schema.clone()),
            schema,
            dialer,
            addresses: addresses.to_owned(),
            map,
            seen,
            process: per_process,
            is_guess,
        };

        let (map, deadline) = (cluster.map.load_full(), deadline.within(deadline.left() / 2));
        let work = Work::Locate { or_newer: true };
        let request = Request::Read(cluster.read(&map, Epoch::IMPORT, work, deadline.left()));
        let answered = |report: &Report| cluster.locate(&process, report);
        let favorites = lock(&process.health).favorites(&map, fastrand::u64(..));
        let request = (&request, |server| map.tellers.is_empty() || favorites.contains(&server));
        net::warm_up(&process.connections, (&map, &cluster.dialer), request, deadline, answered)?;
        Ok(cluster)
    }

    /// Fails unless the graph is known to have had its name at some moment since the client began to
    /// connect. That is nearly always known from the start.
    pub fn confirm_name(&self, deadline: Deadline) -> Result<(), Error> {
        if !self.is_guess.load(Ordering::Relaxed) {
            return Ok(());
        }
        let (name, process) = (&self.options.graph, self.process.get());
        let addresses = Vec::from_iter(self.map.load().servers.values().cloned()).join(",");
        let (options, connections) = (&self.options, &process.connections);
        match net::discover(
            &addresses,
            options,
            connections,
            &self.dialer,
            Proof::Certain,
            deadline,
        ) {
            Ok(found) if found.schema.graph == self.schema.graph => {
                self.settle_name();
                Ok(())
            }
            Ok(_) => Err(Error::OtherHistory(format!(
                "{name:?} is now the name of another graph, which the few servers that answered as this \
                 client connected did not know: connect again"
            ))),
            Err(error @ Error::Unavailable { .. }) => Err(Error::unavailable(format!(
                "the catalog had no majority within reach as this client connected, and it is still not \
                 sure which graph is {name:?}: {error}"
            ))),
            Err(error) => Err(error),
        }
    }

    /// Asks no more which graph has the name. Returns whether that was still a guess.
    pub fn settle_name(&self) -> bool {
        self.is_guess.swap(false, Ordering::Relaxed)
    }

    /// Whether a batch reaches so many servers that batches should share their calls.
    pub fn is_wide(&self) -> bool {
        let servers = self.map.load().servers.len().min(self.schema.partitions as usize);
        servers >= WIDE || self.options.always_teamwork
    }

    /// The fields that every read call has. The caller adds the pieces.
    pub fn read(&self, map: &ClusterMap, epoch: Epoch, work: Work, patience: Duration) -> Read {
        Read {
            graph: self.schema.graph,
            map_version: map.version,
            claim: map.lineage.claim(self.seen.mark(), epoch),
            epoch,
            patience,
            work,
            per_node: PerNode::default(),
            dtype: None,
            pieces: Vec::new(),
            sections: Vec::new(),
            changes_since: Vec::new(),
            usual_rows: Vec::new(),
            urgency: Urgency { priority: Some(self.options.priority), ..Urgency::default() },
            knows_rule_changes: true,
            level: Level::own(),
            outlook: None,
            erased: map.erased,
        }
    }

    /// Learns whether a server is on this host, from the report with which it ended a reply.
    pub fn locate(&self, process: &Process, report: &Report) {
        let location = match self.options.same_host {
            true => process.connections.locate(report.server, report.local_socket.zip(report.pass)),
            false => Location::Remote,
        };
        let mut health = lock(&process.health);
        health.locate(report.server, location);
        health.note_loading(report.server, report.is_loading_rows, Instant::now());
    }

    /// Adopts a map that a server has sent, if it is newer and of the same history.
    pub fn offer_map(&self, offered: ClusterMap) {
        let (lineage, seen) = (&offered.lineage, self.seen.mark());
        if let Some(schema) = offered.schema.as_ref().filter(|it| self.is_own(it))
            && !lineage.contradicts(seen)
            && !lineage.is_short_of(seen)
        {
            self.offer_schema(schema);
            let age = |map: &ClusterMap| (map.lineage.last().number, map.version);
            let offered = Arc::new(offered);
            self.map.rcu(|map| Arc::clone(if age(&offered) > age(map) { &offered } else { map }));
        }
    }

    fn is_own(&self, schema: &Schema) -> bool {
        *schema == self.schema || schema.at(Epoch::IMPORT) == self.schema.at(Epoch::IMPORT)
    }

    /// Takes note of the groups that have been added or dropped.
    pub fn offer_schema(&self, offered: &Schema) {
        if offered.changed() > self.newest_schema.load().changed() && self.is_own(offered) {
            let offered = Arc::new(offered.clone());
            self.newest_schema.rcu(|known| {
                Arc::clone(if offered.changed() > known.changed() { &offered } else { known })
            });
        }
    }

    /// Asks for the map, if an acknowledgement has named a later `version` than this client's. Reads get
    /// it with their replies, but a client that only writes would never learn of new servers.
    pub fn hear_of_map(&self, version: u64, deadline: Deadline) {
        let (process, map) = (self.process.get(), self.map.load_full());
        if version > map.version {
            let mut asked = lock(&process.asked_for_map);
            if asked.is_none_or(|then| then.elapsed() >= MAP_INTERVAL) {
                *asked = Some(Instant::now());
                drop(asked);
                let known = Vec::from_iter(map.servers.values().map(String::as_str));
                self.ask_for_map(&known, deadline);
                *lock(&process.asked_for_map) = Some(Instant::now());
            }
        }
    }

    /// Whether an epoch that a server has answered for [has the rules](ClusterMap::dated_from) of format 13.
    pub fn is_dated(&self, epoch: Epoch) -> bool {
        self.map.load().dated_from.is_none_or(|first| first <= epoch)
    }

    /// The last epoch that is known to have erased nodes, or zero.
    pub fn erased(&self) -> Epoch {
        self.map.load().erased
    }

    /// The addresses that the user gave.
    pub fn given_addresses(&self) -> impl Iterator<Item = &str> + Clone {
        self.addresses.split(',').map(str::trim)
    }

    /// If every server of `map` has lately failed, asks for a newer map at those of the user's addresses that
    /// it lacks: the cluster may have grown while this client was idle. Returns whether it asked.
    pub fn look_beyond(&self, map: &ClusterMap, deadline: Deadline) -> bool {
        let (process, now) = (self.process.get(), Instant::now());
        if !map.servers.keys().all(|&server| lock(&process.health).avoids(server, now)) {
            return false;
        }
        let is_new = |given: &&str| !map.servers.values().any(|known| known == given);
        let others = Vec::from_iter(self.given_addresses().filter(is_new));
        let asks = !others.is_empty() && process.connections.may_search();
        if asks {
            self.ask_for_map(&others, deadline);
        }
        asks
    }

    /// Whether some partition of `map` has no majority without servers that have lately failed.
    fn lacks_a_majority(&self, map: &ClusterMap) -> bool {
        let (process, now) = (self.process.get(), Instant::now());
        let health = lock(&process.health);
        map.placement.iter().any(|replicas| {
            let answering = replicas.iter().filter(|&&server| !health.avoids(server, now));
            answering.count() < majority(replicas.len())
        })
    }

    /// Fails if the servers of `map` show that the graph lives on only in another history. It is `None` if there is
    /// no reason to ask them now, or another read is doing so.
    pub fn check_not_restored(
        &self,
        map: &ClusterMap,
        deadline: Deadline,
    ) -> Option<Result<(), Error>> {
        let process = self.process.get();
        let is_served =
            lock(&process.health).served_at.is_some_and(|it| it.elapsed() < SEARCH_INTERVAL);
        if is_served || !self.lacks_a_majority(map) {
            return None;
        }
        let mut searched = process.searched.try_lock().ok()?;
        if searched.is_none_or(|(then, _)| then.elapsed() >= SEARCH_INTERVAL) {
            let prefix = self.options.companion_of.map_or("", |_| COMPANION_PREFIX);
            let name = format!("{prefix}{}", self.options.graph);
            let deadline = deadline.within(MAP_PATIENCE.min(deadline.left() / 4));
            let graph = (name.as_str(), map, self.seen.mark());
            match net::has_successor(graph, &process.connections, &self.dialer, deadline) {
                Ok(is_found) => *searched = Some((Instant::now(), is_found)),
                Err(error) => return Some(Err(error)),
            }
        }
        Some(if searched.is_some_and(|it| it.1) { Err(Error::other_history()) } else { Ok(()) })
    }

    /// Adopts the map of one of these servers, and returns whether one answered soon enough.
    pub fn ask_for_map(&self, addresses: &[&str], deadline: Deadline) -> bool {
        // The mark finds the graph by its history, which a swap of names does not change.
        let options = Options { mark: Some(self.seen.mark()), ..self.options.clone() };
        let deadline = deadline.within(MAP_PATIENCE.min(deadline.left() / 4));
        let (process, addresses) = (self.process.get(), addresses.join(","));
        let (connections, dialer) = (&process.connections, &self.dialer);
        let found =
            net::discover(&addresses, &options, connections, dialer, Proof::Guess, deadline);
        found.map(|found| self.offer_map(found.map)).is_ok()
    }

    /// Runs a read of `epoch`, and remembers that the epoch has been seen.
    pub fn reading<T, E: From<Error>>(
        &self,
        epoch: Epoch,
        read: impl FnOnce() -> Result<T, E>,
    ) -> Result<T, E> {
        let Claim { seen, branch, .. } = self.map.load().lineage.claim(self.seen.mark(), epoch);
        let (mark, result) = (Mark { branch, epoch, ..seen }, read()?);
        if self.map.load().lineage.contradicts(mark) {
            let problem = "the graph was restored during this read: try again";
            return Err(Error::unavailable(problem).into());
        }
        self.seen.note(mark);
        Ok(result)
    }
}
